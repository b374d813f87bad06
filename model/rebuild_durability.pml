/*
 * Durability through swaps and removals, for one digest and 7 slots.
 *
 * Property: once the digest is committed, a current or a kept directory has its body synced.
 *
 * A copy exists only while a rule requires it. A successor beside its predecessor therefore has no
 * state: a swap is always enabled and the successor lacks the body, which covers a false report of
 * having caught up and a commit between the report and the swap. Views have no numbers, so views,
 * rebuilds, power failures and moves of the attacker are unbounded.
 *
 * After the commit, a slot outside the quorum could only add a copy or use up the fault budget, so
 * it takes no further step.
 */
#include "property.inc"
#include "slots.inc"

#ifndef MAX_FAULTS
#define MAX_FAULTS 3
#endif

#define CAN_VOTE 1         /* The host forwards the votes of the current incarnation. */
#define REPORTED 2         /* It has reported a sync through its predecessor's removal. Volatile. */
#define RECORDED 4         /* The log records that the current directory is a voter's. */
#define COPY 8             /* The body is synced in the current directory. */
#define KEPT_COPY 16       /* The body is synced in the kept directory. */
#define VOTE 32            /* A vote is in flight or in the tally. */
#define HOSTILE 64         /* The slot counts as hostile. The attacker has both incarnations. */
#define DISK_LOST 128      /* The slot counts as a lost or rolled-back disk. */
#define SWAPPED_IN 256     /* Variants only: a member whose votes do not count yet. */
#define SUCCESSOR_VOTE 512 /* Variants only: a second vote from the same slot. */
#define SUCCESSOR_COPY 1024
#define REPAIRED 2048      /* A faulty slot's report is true, and no fault has followed it. */
#define OUTSIDE_QUORUM 4096

#define count_votes() (count_slots(VOTE) + count_slots(SUCCESSOR_VOTE))
#define may_vote() (!is_committed && count_votes() < 4 && !has_any(slot, VOTE))
#define has_copy() (count_slots(COPY | KEPT_COPY | SUCCESSOR_COPY) > 0)
#define allows_fault(kind) (has_any(slot, kind) || count_slots(kind) < 2 && \
                            count_slots(HOSTILE) + count_slots(DISK_LOST) < MAX_FAULTS)

#if defined(READING_KEEP_LAST_MEMBER)
#define KEEP_CONDITION (RECORDED | SWAPPED_IN)
#elif defined(READING_RESTART_FORGETS_VOTER)
#define KEEP_CONDITION CAN_VOTE
#elif defined(READING_VOTE_ON_LOCAL_REPORT)
#define KEEP_CONDITION (RECORDED | REPORTED)
#elif defined(NO_KEPT_DIRECTORY)
#define KEEP_CONDITION 0
#else
#define KEEP_CONDITION RECORDED
#endif

bool is_committed;
bool body_survives = true;

/* A view or a checkpoint. Bodies of voided votes are discarded at once. */
inline void_votes() {
#ifdef NO_VOIDING_BY_VIEW
  skip
#else
  if
  :: !is_committed -> clear_all_slots(VOTE | SUCCESSOR_VOTE | COPY | KEPT_COPY | SUCCESSOR_COPY)
  :: else
  fi
#endif
}

/* A swap, a suspect's removal, an operator's order or a kill at the exposure bound. */
inline replace_directory() {
  void_votes();
  if
  :: has_any(slot, KEEP_CONDITION) && has_any(slot, COPY) -> set_flags(slot, KEPT_COPY)
  :: has_any(slot, KEEP_CONDITION) && !has_any(slot, COPY) -> clear_flags(slot, KEPT_COPY)
  :: else ->
#ifdef NO_ACCESS_FOR_LATER_SUCCESSORS
     clear_flags(slot, KEPT_COPY)
#else
     skip
#endif
  fi;
  clear_flags(slot, CAN_VOTE | REPORTED | REPAIRED | RECORDED | COPY | SWAPPED_IN)
}

inline step_replica() {
  if
  :: d_step {
       may_vote() && has_any(slot, CAN_VOTE) && !has_any(slot, HOSTILE | DISK_LOST) ->
       printf("slot %d syncs the body and votes\n", get_id(slot));
       set_flags(slot, COPY | VOTE)
     }
  :: d_step {
       may_vote() && has_any(slot, CAN_VOTE) && has_any(slot, HOSTILE) ->
       printf("slot %d votes without the body\n", get_id(slot));
#ifdef NO_ONE_VOTE_PER_SLOT
       set_flags(slot, SUCCESSOR_VOTE);
#endif
       set_flags(slot, VOTE)
     }
  :: d_step {
       !has_any(slot, CAN_VOTE | REPORTED) ->
       printf("slot %d: a correct incarnation syncs through the removal\n", get_id(slot));
       set_flags(slot, REPORTED | (is_committed -> COPY : 0));
#ifdef READING_FAULT_ENDS_AT_SYNC
       clear_flags(slot, HOSTILE | DISK_LOST)
#else
       set_flags(slot, has_any(slot, HOSTILE | DISK_LOST) * REPAIRED)
#endif
     }
  :: d_step {
       !has_any(slot, CAN_VOTE | REPORTED) && has_any(slot, HOSTILE) ->
       printf("slot %d falsely reports a sync\n", get_id(slot));
       set_flags(slot, REPORTED)
     }
#ifdef READING_JOINERS_NOT_COUNTED
  :: !has_any(slot, CAN_VOTE | REPORTED | RECORDED) ->
     printf("slot %d: a hostile joiner's report erases the kept directory\n", get_id(slot));
     clear_flags(slot, COPY | KEPT_COPY)
#endif
#ifdef NO_SILENT_JOINER
  :: may_vote() && !has_any(slot, HOSTILE | DISK_LOST) ->
     printf("slot %d: the joiner syncs the body and votes\n", get_id(slot));
     set_flags(slot, VOTE | (has_any(slot, CAN_VOTE) -> SUCCESSOR_COPY : COPY))
#endif
#ifdef READING_CLOSING_DISCARDS_BODY
  :: !is_committed && has_any(slot, COPY) ->
     printf("slot %d closes the batch and discards its body\n", get_id(slot));
     clear_flags(slot, COPY)
#endif
  fi
}

inline step_wormhole() {
  if
  :: d_step {
       printf("slot %d: a view removes the incarnation; new directory\n", get_id(slot));
       replace_directory();
#ifdef NO_HOSTILE_UNTIL_SYNCED
       clear_flags(slot, HOSTILE);
#endif
#ifdef READING_DISK_COUNTS_UNTIL_REPLACED
       clear_flags(slot, DISK_LOST);
#endif
     }
#if defined(READING_KEEP_LAST_MEMBER) || defined(READING_ERASE_AT_SWAP) || defined(NO_SYNC_BEFORE_VOTING)
  :: has_any(slot, CAN_VOTE) ->
     printf("slot %d: the swap view makes the successor a member\n", get_id(slot));
     replace_directory();
#if defined(READING_KEEP_LAST_MEMBER)
     set_flags(slot, SWAPPED_IN)
#elif defined(READING_ERASE_AT_SWAP)
     clear_flags(slot, KEPT_COPY)
#else
     set_flags(slot, CAN_VOTE)
#endif
#endif
  :: d_step {
       has_any(slot, REPORTED) ->
       printf("slot %d: the log records the report\n", get_id(slot));
       clear_flags(slot, has_any(slot, REPAIRED) * (HOSTILE | DISK_LOST));
       clear_flags(slot, REPORTED | REPAIRED | SWAPPED_IN);
       set_flags(slot, RECORDED | CAN_VOTE)
     }
#ifdef READING_VOTE_ON_LOCAL_REPORT
  :: has_any(slot, REPORTED) ->
     printf("slot %d: the host forwards votes after the unrecorded report\n", get_id(slot));
     set_flags(slot, CAN_VOTE)
#endif
  :: d_step {
#ifdef READING_ERASE_ON_LOCAL_REPORT
       has_any(slot, KEPT_COPY) && has_any(slot, RECORDED | REPORTED) ->
#else
       has_any(slot, KEPT_COPY) && has_any(slot, RECORDED) ->
#endif
       printf("slot %d: the host erases the kept directory\n", get_id(slot));
       clear_flags(slot, KEPT_COPY)
     }
  :: d_step {
       slot == 0 && count_votes() >= 4 ->
       printf("the digest commits\n");
       is_committed = true;
       for (other : 0 .. SLOT_COUNT - 1) {
         slots[other] = (has_any(other, VOTE) -> slots[other] : OUTSIDE_QUORUM)
       }
       clear_all_slots(VOTE | SUCCESSOR_VOTE)
     }
  :: d_step { slot == 0 && !is_committed -> printf("a checkpoint commits\n"); void_votes(); skip }
  fi
}

inline inject_fault() {
  if
  /* The step is the restart's view, so a vote may commit between the failure and the step. */
  :: d_step {
       has_any(slot, CAN_VOTE | REPORTED) ->
       printf("slot %d restarts on its directory after a crash or power failure\n", get_id(slot));
       void_votes();
       clear_flags(slot, CAN_VOTE | REPORTED | REPAIRED)
     }
  :: d_step {
       slot == 0 -> printf("power fails on all hosts\n");
       void_votes();
       clear_all_slots(CAN_VOTE | REPORTED | REPAIRED)
     }
  :: d_step {
       allows_fault(HOSTILE) ->
       printf("slot %d becomes hostile and erases its directory\n", get_id(slot));
       set_flags(slot, HOSTILE);
       clear_flags(slot, COPY | SUCCESSOR_COPY | REPAIRED)
     }
  :: d_step {
       allows_fault(DISK_LOST) ->
       printf("slot %d: the disk is lost or rolled back\n", get_id(slot));
       set_flags(slot, DISK_LOST);
       clear_flags(slot, COPY | KEPT_COPY | SUCCESSOR_COPY | REPAIRED)
     }
  fi
}

active proctype run_group() {
  d_step { initialize_slots(CAN_VOTE | RECORDED) }
  do
  :: atomic {
       select_slot();
       if
       :: has_any(slot, OUTSIDE_QUORUM)
       :: else ->
          if
          :: step_replica()
          :: step_wormhole()
          :: inject_fault()
          fi
       fi;
       d_step { check_property(body_survives, !is_committed || has_copy()); sort_slots() }
     }
  od
}
