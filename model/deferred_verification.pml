/*
 * Starts that do not hash their files first, for one file of a committed checkpoint.
 *
 * Properties: some directory has the file intact, and one fault ends at most one correct incarnation.
 *
 * The slots are the 4 that voted for the first checkpoint with this file. Any other could only add a
 * copy or use up the fault budget. A later checkpoint inherits the file, so a vote for it by an
 * unverified member neither adds nor removes a copy, and is no step here. rebuild_durability.pml
 * covers the directories of a rebuild.
 */
#define SLOT_COUNT 4
#include "property.inc"
#include "slots.inc"

#ifndef MAX_FAULTS
#define MAX_FAULTS 3
#endif

#define INTACT 1       /* The directory has the file's bytes. */
#define OPENS 2        /* Its digest list and its trailer are right, whatever its other blocks hold. */
#define MARKER 4       /* The file "verified". */
#define MEMBER 8
#define UNVERIFIED 16
#define FAULTY 32      /* The slot counts as hostile, or as a damaged disk. */
#define EXITED 64      /* A correct incarnation has exited for damage since the last fault. */
#define HASHED 128     /* The host has sealed the file, and its mark is valid. */
#define SUCCESSOR 256  /* The next start has a predecessor's directory. */
#define ROTTEN 512     /* The disk has changed the file, which leaves the mark valid. */
#define ROOT 1024      /* The attacker has root. */

#define may_fail() (has_any(slot, FAULTY) && !has_any(slot, ROOT) || \
                    !has_any(slot, FAULTY) && count_slots(FAULTY) < MAX_FAULTS)
#define may_start() (!has_any(slot, MEMBER | ROOT))
#define opens_unread() (has_any(slot, MARKER) && has_any(slot, OPENS) && \
                        (has_any(slot, HASHED) || !has_any(slot, SUCCESSOR)))

bool file_survives = true;
bool exits_once = true;

inline change_file() {
  clear_flags(slot, INTACT | OPENS | EXITED);
  set_flags(slot, FAULTY);
  if
  :: set_flags(slot, OPENS | MARKER)
  :: set_flags(slot, OPENS)
  :: clear_flags(slot, MARKER | HASHED | ROTTEN) /* They matter only for a file that opens. */
  fi
}

inline inject_fault() {
  if
  :: may_fail() ->
     printf("slot %d: a hostile replica writes or replaces the file\n", get_id(slot));
#ifndef MARK_SURVIVES_WRITE
     clear_flags(slot, HASHED);
#endif
     clear_flags(slot, ROTTEN);
     change_file()
  :: may_fail() ->
     printf("slot %d: the disk changes the file\n", get_id(slot));
     set_flags(slot, ROTTEN);
     change_file()
  :: may_fail() ->
     printf("slot %d: root changes the file, and forges the mark\n", get_id(slot));
     clear_flags(slot, ROTTEN | MEMBER | UNVERIFIED);
     set_flags(slot, ROOT | HASHED);
     change_file()
  fi
}

inline step_host() {
  if
  :: has_any(slot, MEMBER) ->
     printf("slot %d restarts\n", get_id(slot));
     clear_flags(slot, MEMBER | UNVERIFIED)
  :: !has_any(slot, ROOT) ->
     printf("slot %d: the host seals the file for a successor\n", get_id(slot));
#ifndef EVERY_SUCCESSOR_USES_MARKS
     clear_flags(slot, has_any(slot, SUCCESSOR) * MARKER);
#endif
     clear_flags(slot, MEMBER | UNVERIFIED);
     set_flags(slot, SUCCESSOR)
#ifdef MARK_WITHOUT_HASHING
  :: true ->
#else
  :: has_any(slot, INTACT) ->
#endif
     printf("slot %d: the host hashes and marks the file\n", get_id(slot));
     set_flags(slot, HASHED)
  :: has_any(slot, ROOT) ->
     printf("slot %d is reinstalled, and keeps its disk\n", get_id(slot));
#ifndef MARK_SURVIVES_REINSTALLATION
     clear_flags(slot, HASHED);
#endif
     clear_flags(slot, ROOT)
  fi
}

inline step_replica() {
  if
  :: may_start() && opens_unread() && has_any(slot, HASHED) ->
     printf("slot %d joins, and relies on the mark\n", get_id(slot));
#ifdef ROT_ENDS_AT_ADMISSION
     clear_flags(slot, FAULTY);
#else
     clear_flags(slot, (has_any(slot, ROTTEN) -> 0 : FAULTY));
#endif
     clear_flags(slot, SUCCESSOR);
     set_flags(slot, MEMBER)
  :: may_start() && opens_unread() && !has_any(slot, HASHED) ->
     printf("slot %d joins before it has verified\n", get_id(slot));
#ifdef FAULT_ENDS_AT_ADMISSION
     clear_flags(slot, FAULTY);
#endif
     set_flags(slot, MEMBER | UNVERIFIED)
  :: may_start() && !opens_unread() ->
     if
     :: count_slots(INTACT) > 0 ->
        printf("slot %d verifies, fetches what is damaged, and joins\n", get_id(slot));
        clear_flags(slot, (has_any(slot, INTACT) -> 0 : HASHED));
        set_flags(slot, INTACT | OPENS | MARKER | MEMBER);
        clear_flags(slot, FAULTY | SUCCESSOR | ROTTEN | EXITED)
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
     printf("slot %d meets the damage in a read or a scrub, and exits\n", get_id(slot));
     check_property(exits_once, !has_any(slot, EXITED));
#ifndef MARKER_SURVIVES_DAMAGE
     clear_flags(slot, MARKER);
#endif
     clear_flags(slot, MEMBER | UNVERIFIED);
     set_flags(slot, EXITED)
  :: may_start() && opens_unread() && has_any(slot, SUCCESSOR) && !has_any(slot, INTACT) ->
     printf("slot %d: the joiner meets the damage, and loses its directory\n", get_id(slot));
     check_property(exits_once, !has_any(slot, EXITED));
#ifndef EVERY_SUCCESSOR_USES_MARKS
     clear_flags(slot, MARKER);
#endif
     set_flags(slot, EXITED)
  fi
}

active proctype run_shard() {
  d_step { initialize_slots(INTACT | OPENS | MARKER | MEMBER) }
  do
  :: atomic {
       select_slot();
       if
       :: inject_fault()
       :: step_host()
       :: step_replica()
       fi;
       d_step { check_property(file_survives, count_slots(INTACT) > 0); sort_slots() }
     }
  od
}
