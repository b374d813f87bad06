/*
 * A restart that joins before it has hashed its files, for one file of a committed checkpoint.
 *
 * Properties: some directory has the file intact, and after one fault at most one correct
 * incarnation exits for damage.
 *
 * The slots are the 4 that voted for the first checkpoint with this file. Any other could only add a
 * copy or use up the fault budget. A later checkpoint inherits the file, so a vote for it by an
 * unverified member neither adds nor removes a copy, and is no step here. A successor verifies before
 * it joins, which rebuild_durability.pml covers.
 */
#define SLOT_COUNT 4
#include "property.inc"
#include "slots.inc"

#ifndef MAX_FAULTS
#define MAX_FAULTS 3
#endif

#define INTACT 1     /* The directory has the file's bytes. */
#define OPENS 2      /* Its digest list and its trailer are right, whatever its other blocks hold. */
#define MARKER 4
#define MEMBER 8
#define UNVERIFIED 16
#define FAULTY 32    /* The slot counts as hostile, or as a damaged disk. */
#define EXITED 64    /* A correct incarnation has exited for damage since the last fault. */

bool file_survives = true;
bool exits_once = true;

active proctype run_shard() {
  d_step { initialize_slots(INTACT | OPENS | MARKER | MEMBER) }
  do
  :: atomic {
       select_slot();
       if
       :: has_any(slot, FAULTY) || count_slots(FAULTY) < MAX_FAULTS ->
          printf("slot %d: an attacker or the disk changes the file\n", get_id(slot));
          clear_flags(slot, INTACT | OPENS | EXITED);
          set_flags(slot, FAULTY);
          if
          :: set_flags(slot, OPENS | MARKER)
          :: set_flags(slot, OPENS)
          :: skip
          fi
       :: has_any(slot, MEMBER) ->
          printf("slot %d restarts\n", get_id(slot));
          clear_flags(slot, MEMBER | UNVERIFIED)
       :: !has_any(slot, MEMBER) && has_any(slot, MARKER) && has_any(slot, OPENS) ->
          printf("slot %d joins before it has verified\n", get_id(slot));
#ifdef FAULT_ENDS_AT_ADMISSION
          clear_flags(slot, FAULTY);
#endif
          set_flags(slot, MEMBER | UNVERIFIED)
       :: !has_any(slot, MEMBER) && !(has_any(slot, MARKER) && has_any(slot, OPENS)) ->
          if
          :: count_slots(INTACT) > 0 ->
             printf("slot %d verifies, fetches what is damaged, and joins\n", get_id(slot));
             set_flags(slot, INTACT | OPENS | MARKER | MEMBER);
             clear_flags(slot, FAULTY)
#ifdef START_WRITES_MARKER
          :: printf("slot %d writes the marker, and restarts\n", get_id(slot));
             set_flags(slot, MARKER)
#endif
          :: skip
          fi
       :: has_any(slot, UNVERIFIED) && has_any(slot, INTACT) ->
          printf("slot %d finishes its verification\n", get_id(slot));
          clear_flags(slot, UNVERIFIED | FAULTY)
       :: has_any(slot, MEMBER) && !has_any(slot, INTACT) ->
          printf("slot %d meets the damage, and exits\n", get_id(slot));
          check_property(exits_once, !has_any(slot, EXITED));
#ifndef MARKER_SURVIVES_DAMAGE
          clear_flags(slot, MARKER);
#endif
          clear_flags(slot, MEMBER | UNVERIFIED);
          set_flags(slot, EXITED)
       fi;
       d_step { check_property(file_survives, count_slots(INTACT) > 0); sort_slots() }
     }
  od
}
