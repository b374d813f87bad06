/*
 * Voting for one batch across views, restarts and rebuilds, in a group of the real size.
 *
 * Property: once the batch is committed, a host that the attacker does not own has it synced.
 *
 * The wormhole log is one correct sequencer here; wormhole_log.pml justifies that. Slots are
 * interchangeable, so each is a byte of flags and the array is kept sorted. A view has no number:
 * committing one voids the votes. The numbers of views, crashes, power failures, rebuilds and
 * moves of the attacker are therefore unbounded, and the search is still exhaustive.
 *
 * The batch may be direct or a proposal. A checkpoint voids the votes too. Only a batch's first
 * commit is modelled.
 *
 * Broken variants: -DQUORUM=3, -DNO_SYNC_BEFORE_VOTE, -DVIEW_KEEPS_TALLY, -DIGNORE_VOTE_VIEW,
 * -DCHECKPOINT_KEEPS_TALLY, -DADMIT_WITHOUT_CATCH_UP, -DDISCARD_BEFORE_VIEW,
 * -DERASE_PREDECESSOR_EARLY, -DMAX_FAULTS=4.
 */
#define SLOT_COUNT 7
#ifndef QUORUM
#define QUORUM 4
#endif
#define MAX_HOSTILE 2
#define MAX_LOST_DISKS 2
#ifndef MAX_FAULTS
#define MAX_FAULTS 3
#endif

#define MEMBER 1       /* The current view names the slot's incarnation as a member. */
#define WRITTEN 2      /* The batch is in the slot's directory, possibly in the page cache only. */
#define SYNCED 4       /* The batch is on the slot's disk. */
#define PREDECESSOR 8  /* The batch is synced in the directory that a rebuild moved aside. */
#define VOTE_SENT 16   /* A vote is on its way to the coordinator, which may count it any time. */
#define VOTE_COUNTED 32
#define HOSTILE 64     /* Set from the compromise until a rebuilt successor is admitted. */
#define DISK_LOST 128  /* Set from the loss or rollback until a successor is admitted. */

#define has(index, flags) ((slots[index] & (flags)) != 0)
#define set(index, flags) slots[index] = slots[index] | (flags)
#define clear(index, flags) slots[index] = slots[index] & (255 - (flags))
#define count(flags) (has(0, flags) + has(1, flags) + has(2, flags) + has(3, flags) + \
                      has(4, flags) + has(5, flags) + has(6, flags))
#define COPIES (WRITTEN | SYNCED | PREDECESSOR)

#ifdef NO_SYNC_BEFORE_VOTE
#define VOTE_PRECONDITION WRITTEN
#else
#define VOTE_PRECONDITION SYNCED
#endif

#ifdef VIEW_KEEPS_TALLY
#define VOIDED_BY_VIEW VOTE_SENT
#else
#ifdef IGNORE_VOTE_VIEW
#define VOIDED_BY_VIEW VOTE_COUNTED
#else
#define VOIDED_BY_VIEW (VOTE_SENT | VOTE_COUNTED)
#endif
#endif

byte slots[SLOT_COUNT] = MEMBER;
bool is_committed;
byte slot;
hidden byte other, position, swapped;

inline clear_all(flags) {
  for (other : 0 .. SLOT_COUNT - 1) { clear(other, flags) }
}

inline commit_view_without(index) {
  clear(index, MEMBER);
  clear_all(VOIDED_BY_VIEW)
}

inline sort_slots() {
  for (other : 1 .. SLOT_COUNT - 1) {
    position = other;
    do
    :: position > 0 && slots[position - 1] > slots[position] ->
       swapped = slots[position];
       slots[position] = slots[position - 1];
       slots[position - 1] = swapped;
       position--
    :: else -> break
    od
  }
}

inline step_replica() {
  if
  /* The proposer may be hostile, so any subset gets the batch. A committed one is fetched. */
  :: !has(slot, HOSTILE) -> set(slot, WRITTEN)
  :: has(slot, WRITTEN) -> set(slot, SYNCED)
  :: !is_committed && has(slot, MEMBER) && has(slot, VOTE_PRECONDITION | HOSTILE) ->
     set(slot, VOTE_SENT)
  /* A batch is discarded once the log shows an entry that voids the vote for it. */
#ifdef DISCARD_BEFORE_VIEW
  :: !has(slot, MEMBER) ->
#else
  :: !is_committed && (!has(slot, VOTE_SENT) || !has(slot, MEMBER)) ->
#endif
     clear(slot, WRITTEN | SYNCED)
  fi
}

inline step_wormhole() {
  if
  :: has(slot, VOTE_SENT) && has(slot, MEMBER) -> set(slot, VOTE_COUNTED)
  :: count(VOTE_COUNTED) >= QUORUM ->
     is_committed = true;
     clear_all(VOTE_SENT | VOTE_COUNTED)
  /* Coordinator failover: tallies are soft state. */
  :: clear_all(VOTE_COUNTED)
  /* A checkpoint. */
#ifdef CHECKPOINT_KEEPS_TALLY
  :: clear_all(VOTE_SENT)
#else
  :: clear_all(VOTE_SENT | VOTE_COUNTED)
#endif
  /* Restart after a crash. */
  :: has(slot, MEMBER) -> commit_view_without(slot)
  /* Rebuild, also of an overdue joiner, which keeps the first predecessor's directory. */
  :: commit_view_without(slot);
#ifndef ERASE_PREDECESSOR_EARLY
     if
     :: has(slot, SYNCED) -> set(slot, PREDECESSOR)
     :: else
     fi;
#endif
     clear(slot, WRITTEN | SYNCED)
  /* Admission. A hostile joiner claims to have synced. */
  :: !has(slot, MEMBER) && has(slot, HOSTILE) -> set(slot, MEMBER); clear_all(VOIDED_BY_VIEW)
  :: !has(slot, MEMBER) ->
     if
     :: is_committed ->
#ifndef ADMIT_WITHOUT_CATCH_UP
        set(slot, WRITTEN | SYNCED)
#else
        skip
#endif
     :: else
     fi;
     clear(slot, PREDECESSOR | HOSTILE | DISK_LOST);
     set(slot, MEMBER);
     clear_all(VOIDED_BY_VIEW)
  fi
}

inline inject_fault() {
  if
  /* Power failure. Its view follows as a restart, so votes that were sent may still commit. */
  :: !has(slot, SYNCED) -> clear(slot, WRITTEN)
  :: count(HOSTILE) < MAX_HOSTILE && count(HOSTILE | DISK_LOST) < MAX_FAULTS ->
     set(slot, HOSTILE);
     clear(slot, COPIES)
  :: count(DISK_LOST) < MAX_LOST_DISKS && count(HOSTILE | DISK_LOST) < MAX_FAULTS ->
     set(slot, DISK_LOST);
     clear(slot, COPIES)
  fi
}

active proctype group() {
  do
  :: atomic {
       select (slot : 0 .. 6);
       if
       :: step_replica()
       :: step_wormhole()
       :: inject_fault()
       fi;
       d_step {
         assert(!is_committed || count(SYNCED | PREDECESSOR) > 0);
         sort_slots();
         slot = 0
       }
     }
  od
}
