/*
 * Ages and turns against the exposure bound, for 7 slots on hosts that work.
 *
 * A tick is T_D, an interval is 3 ticks, and the bound is 22. A correct successor is ready in one
 * tick. The attacker takes every incarnation of its slots, and so chooses when they crash, become
 * suspects, and report that they have caught up. Time is unbounded.
 *
 *   age_is_bounded       no member runs on a directory, and so an image, older than the bound;
 *   swap_precedes_bound  no correct member is killed before its successor has had T_D.
 */
#include "property.inc"
#include "slots.inc"

#ifndef HOSTILE_COUNT
#define HOSTILE_COUNT 2
#endif
#define INTERVAL_TICKS 3
#define BOUND_TICKS (7 * INTERVAL_TICKS + 1)

#define AGE 31                /* The member's age, as the schedule sees it. */
#define DIRECTORY_AGE 992
#define SUCCESSOR_AGE 31744
#define MEMBER 32768
#define SUCCESSOR 65536
#define HOSTILE 131072
#define get_age(index) (slots[index] & AGE)
#define get_directory_age(index) (slots[index] >> 5 & 31)
#define get_successor_age(index) (slots[index] >> 10 & 31)
#ifdef READING_TURN_GOES_TO_OLDEST_MEMBER
#define is_candidate(index) has_any(index, MEMBER)
#else
#define is_candidate(index) !has_any(index, SUCCESSOR)
#endif

byte phase, oldest_slot;
bool age_is_bounded = true, swap_precedes_bound = true;

inline swap_member() {
  clear_flags(slot, AGE | DIRECTORY_AGE | SUCCESSOR);
#ifndef NO_AGE_FROM_LAUNCH
  set_flags(slot, get_successor_age(slot));
#endif
  set_flags(slot, MEMBER | get_successor_age(slot) << 5);
  clear_flags(slot, SUCCESSOR_AGE)
}

inline remove_member() {
  clear_flags(slot, MEMBER | AGE | DIRECTORY_AGE);
  set_flags(slot, SUCCESSOR)
}

inline advance_slot() {
  slots[slot] = slots[slot] + has_any(slot, MEMBER) * 33 + has_any(slot, SUCCESSOR) * 1024;
  check_property(age_is_bounded, get_directory_age(slot) <= BOUND_TICKS &&
                                 get_successor_age(slot) <= BOUND_TICKS);
  if
  :: has_any(slot, SUCCESSOR) && !has_any(slot, HOSTILE) -> swap_member()
  :: else
  fi;
  if
  :: get_age(slot) == BOUND_TICKS ->
     printf("slot %d: the member is killed at its bound\n", get_id(slot));
     check_property(swap_precedes_bound, has_any(slot, HOSTILE));
     remove_member()
  :: else
  fi;
#ifndef READING_ONLY_MEMBERS_ARE_KILLED
  clear_flags(slot, (get_successor_age(slot) == BOUND_TICKS) * SUCCESSOR_AGE)
#endif
}

inline take_turn() {
  oldest_slot = SLOT_COUNT;
  for (slot : 0 .. SLOT_COUNT - 1) {
    if
    :: is_candidate(slot) && (oldest_slot == SLOT_COUNT || get_age(slot) >= get_age(oldest_slot)) ->
       oldest_slot = slot
    :: else
    fi
  }
  printf("slot %d has its turn at age=%d\n", get_id(oldest_slot), get_age(oldest_slot));
  set_flags(oldest_slot, SUCCESSOR)
}

active proctype run_schedule() {
  d_step {
    initialize_slots(MEMBER);
    for (slot : 1 .. HOSTILE_COUNT) { set_flags(slot, HOSTILE) }
    sort_slots()
  }
  do
  :: atomic {
       if
       :: d_step {
            for (slot : 0 .. SLOT_COUNT - 1) { advance_slot() }
            phase = (phase + 1) % INTERVAL_TICKS;
            if
            :: phase == 0 -> take_turn()
            :: else
            fi
          }
       :: select (slot : 5 .. 6);
          if
          :: has_any(slot, HOSTILE) && has_any(slot, SUCCESSOR) ->
             printf("slot %d: the hostile successor reports, and is swapped in\n", get_id(slot));
             swap_member()
          :: has_any(slot, HOSTILE) && has_any(slot, MEMBER) ->
             printf("slot %d is removed as a suspect\n", get_id(slot));
             remove_member()
#ifdef READING_RESTART_RESETS_AGE
          :: has_any(slot, HOSTILE) && has_any(slot, MEMBER) && !has_any(slot, SUCCESSOR) ->
             printf("slot %d exits, and a new incarnation starts on its directory\n", get_id(slot));
             clear_flags(slot, AGE)
#endif
          :: else
          fi
       fi;
       d_step { oldest_slot = 0; sort_slots() }
     }
  od
}
