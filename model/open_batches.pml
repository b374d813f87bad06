/*
 * One correct proposer, with a quorum of exactly 4 correct members.
 *
 * Property: when no fair step is enabled, every batch has committed; and no run is infinite.
 *
 * The slots are the proposer's 3 correct peers, each at its own log index. The other 3 members vote
 * only when that hurts. A void is not a fair step: a group that commits nothing takes no checkpoint.
 * WINDOW stands for the design's 4 open batches.
 */
#define SLOT_COUNT 3
#include "property.inc"
#include "slots.inc"

#ifndef WINDOW
#define WINDOW 1
#endif
#ifndef MAX_LOSSES
#define MAX_LOSSES 1
#endif
#ifndef MAX_VOIDS
#define MAX_VOIDS 1
#endif
#define BATCH_COUNT (WINDOW + 1)

/* Bits 0 to 2 of a slot are its log index. */
#define FOREIGN_BATCHES 8 /* Batches that the proposer did not send fill its window. */
#define IN_FLIGHT(digest) (16 << (digest))
#define OPEN(digest) (1024 << (digest))
#define COUNTED(digest) (65536 << (digest))
#define VOTE_LOST(digest) (4194304 << (digest))
#define ALL(flag) (63 * flag(0))

#define get_index(index) (slots[index] & 7)
#define get_epoch(log_index) (void_index != 0 && (log_index) >= void_index)
#define is_current(log_index) ((log_index) >= void_index)
#define has_seen_commit(log_index, digest) \
  (commit_indexes[digest] != 0 && commit_indexes[digest] <= (log_index))
#define count_open(index) (has_any(index, OPEN(0)) + has_any(index, OPEN(1)) + \
  has_any(index, OPEN(2)) + has_any(index, OPEN(3)) + has_any(index, OPEN(4)) + \
  has_any(index, OPEN(5)) + WINDOW * has_any(index, FOREIGN_BATCHES))
#define is_proposed(digest) ((proposed_mask >> (digest) & 1) != 0)
#define count_votes(digest) \
  (count_slots(COUNTED(digest)) + (is_proposed(digest) && is_current(proposer_index)))

#ifdef READING_PROPOSAL_HAS_NO_INDEX
#define is_proposable(digest) ((digest) < BATCH_COUNT)
#define is_stale(log_index, digest) false
#else
#define is_proposable(digest) ((digest) / BATCH_COUNT == get_epoch(proposer_index))
#define is_stale(log_index, digest) ((digest) / BATCH_COUNT < get_epoch(log_index))
#endif
#ifdef READING_LATE_BATCH_IS_OPENED
#define remembers_commit(log_index, digest) false
#else
#define remembers_commit(log_index, digest) (has_seen_commit(log_index, digest) && \
  get_epoch(commit_indexes[digest]) == get_epoch(log_index))
#endif
#define would_open(index, digest) (!has_any(index, OPEN(digest)) && count_open(index) < WINDOW && \
  !is_stale(get_index(index), digest) && !remembers_commit(get_index(index), digest))

/* The guards of the fair steps, for the selected slot and digest. */
#define can_propose() (is_proposable(digest) && !is_proposed(digest) && proposed_count < WINDOW && \
  digest % BATCH_COUNT == next_batch)
#ifdef READING_PROPOSAL_SENT_ONCE
#define can_resend() false
#else
#define can_resend() \
  (is_proposed(digest) && !has_any(slot, IN_FLIGHT(digest)) && would_open(slot, digest))
#endif
#define can_receive() has_any(slot, IN_FLIGHT(digest))
#define can_vote() (has_any(slot, OPEN(digest)) && is_current(get_index(slot)) && \
  !has_any(slot, COUNTED(digest) | VOTE_LOST(digest)) && !is_decided(digest))
#define is_decided(digest) (commit_indexes[digest] > void_index)
#define is_dropped(digest) ((dropped_mask >> (digest) & 1) != 0)
#define can_commit() (!is_decided(digest) && !is_dropped(digest) && count_votes(digest) == 4)
#if defined(NO_DECISION_ONLY_WHEN_QUEUED) || defined(READING_REPEATED_VOTE_IS_IGNORED)
#define can_retry_commit() false
#else
#define can_retry_commit() is_dropped(digest)
#endif
#define can_read_entry() (digest == 0 && get_index(slot) < log_length)
#define can_proposer_read() (digest == 0 && proposer_index < log_length)

#define VOID_ENTRY 7
byte entries[8], log_length, void_index, commit_indexes[6], dropped_mask;
byte proposer_index, proposed_mask, proposed_count, finished_mask, next_batch;
byte digest, loss_count;
bool has_fair_step, all_batches_commit = true;

inline find_next_batch() {
  next_batch = 0;
  do
  :: next_batch < BATCH_COUNT &&
     ((finished_mask | proposed_mask | proposed_mask >> BATCH_COUNT) >> next_batch & 1) != 0 ->
     next_batch++
  :: else -> break
  od;
  skip
}

inline commit_digest() {
  log_length++;
  entries[log_length] = digest;
  commit_indexes[digest] = log_length;
  dropped_mask = dropped_mask & ~(1 << digest);
  clear_all_slots(COUNTED(digest) | VOTE_LOST(digest))
}

inline take_fair_step() {
  if
  :: d_step {
       slot == 0 && can_propose() ->
       printf("the proposer sends digest %d\n", digest);
       proposed_mask = proposed_mask | 1 << digest;
       proposed_count++;
       for (other : 0 .. 2) { set_flags(other, IN_FLIGHT(digest)) }
       find_next_batch()
     }
  :: d_step {
       can_resend() ->
       printf("the proposer sends digest %d again to voter %d\n", digest, get_id(slot));
       set_flags(slot, IN_FLIGHT(digest))
     }
  :: d_step {
       can_receive() ->
       printf("voter %d receives digest %d, opens=%d\n",
              get_id(slot), digest, would_open(slot, digest));
       set_flags(slot, would_open(slot, digest) * OPEN(digest));
       clear_flags(slot, IN_FLIGHT(digest))
     }
  :: d_step {
       can_vote() ->
       printf("voter %d votes for digest %d\n", get_id(slot), digest);
       set_flags(slot, COUNTED(digest))
     }
  :: d_step { slot == 0 && can_commit() -> printf("digest %d commits\n", digest); commit_digest() }
  :: d_step {
       slot == 0 && can_retry_commit() ->
       printf("a repeated vote has the tally of digest %d evaluated again\n", digest);
       dropped_mask = dropped_mask & ~(1 << digest)
     }
  :: d_step {
       can_read_entry() ->
       slots[slot]++;
       printf("voter %d reads entry %d\n", get_id(slot), get_index(slot));
       if
       :: entries[get_index(slot)] == VOID_ENTRY ->
#ifdef READING_VOID_KEEPS_BATCHES_OPEN
          skip
#else
          clear_flags(slot, ALL(OPEN) | FOREIGN_BATCHES)
#endif
       :: else -> clear_flags(slot, OPEN(entries[get_index(slot)]))
       fi
     }
  :: d_step {
       slot == 0 && can_proposer_read() ->
       proposer_index++;
       printf("the proposer reads entry %d\n", proposer_index);
       digest = entries[proposer_index];
       if
       :: digest == VOID_ENTRY -> proposed_mask = 0; proposed_count = 0
       :: else ->
          proposed_count = proposed_count - is_proposed(digest);
          proposed_mask = proposed_mask & ~(1 << digest);
          finished_mask = finished_mask | 1 << digest % BATCH_COUNT
       fi;
       find_next_batch()
     }
  fi
}

inline commit_void() {
  log_length++;
  entries[log_length] = VOID_ENTRY;
  void_index = log_length;
  dropped_mask = 0;
  clear_all_slots(ALL(COUNTED) | ALL(VOTE_LOST))
}

inline inject_fault() {
  if
  :: d_step {
       slot == 0 && commit_indexes[digest] == 0 && count_votes(digest) >= 1 ->
       printf("digest %d commits with votes of the other 3 members\n", digest);
       commit_digest()
     }
  :: d_step {
       slot == 0 && digest == 0 && void_index == 0 && MAX_VOIDS > 0 ->
       printf("a view or a checkpoint voids the votes\n");
       commit_void()
     }
  :: d_step {
       digest == 0 && log_length == 0 && proposed_count == 0 && MAX_VOIDS > 0 ->
       printf("a hostile predecessor fills the window at voter %d, and is replaced\n", get_id(slot));
       set_flags(slot, FOREIGN_BATCHES);
       commit_void();
       proposer_index = 1
     }
#ifdef READING_PROPOSER_NAME_IS_UNCHECKED
  :: digest == 0 && !has_any(slot, FOREIGN_BATCHES) ->
     printf("a hostile member sends voter %d batches in the proposer's name\n", get_id(slot));
     set_flags(slot, FOREIGN_BATCHES)
#endif
  :: d_step {
       loss_count < MAX_LOSSES && can_receive() ->
       printf("digest %d is lost on the link to voter %d\n", digest, get_id(slot));
       loss_count++;
       clear_flags(slot, IN_FLIGHT(digest))
     }
  :: d_step {
       loss_count < MAX_LOSSES && has_any(slot, COUNTED(digest)) ->
       printf("the vote of voter %d for digest %d is lost\n", get_id(slot), digest);
       loss_count++;
#ifdef NO_REPEATED_VOTE
       set_flags(slot, VOTE_LOST(digest));
#endif
       clear_flags(slot, COUNTED(digest))
     }
  :: d_step {
       slot == 0 && loss_count < MAX_LOSSES && can_commit() ->
       printf("the log's queue is full at the fourth vote for digest %d\n", digest);
       loss_count++;
       dropped_mask = dropped_mask | 1 << digest
     }
  fi
}

/* A selection without an enabled step ends in one terminal state, so that it is not a cycle. */
inline reset_state() {
  for (other : 0 .. 7) { entries[other] = 0; commit_indexes[other % 6] = 0 }
  log_length = 0; void_index = 0; dropped_mask = 0; digest = 0; loss_count = 0; slot = 0;
  proposer_index = 0; proposed_mask = 0; proposed_count = 0; finished_mask = 0; next_batch = 0;
  initialize_slots(0)
}

active proctype run_group() {
  d_step { initialize_slots(0) }
accept_infinite_run:
  do
  :: atomic {
       select_slot();
       select (digest : 0 .. 5);
       if
       :: take_fair_step()
       :: inject_fault()
       :: else -> d_step { reset_state() }; break
       fi;
       d_step {
         for (slot : 0 .. 2) {
           for (digest : 0 .. 2 * BATCH_COUNT - 1) {
             has_fair_step = has_fair_step || can_read_entry() || can_proposer_read() || can_receive();
             has_fair_step = has_fair_step || can_propose() || can_vote() || can_commit();
             has_fair_step = has_fair_step || can_retry_commit() || can_resend()
           }
         }
         check_property(all_batches_commit, has_fair_step || finished_mask == (1 << BATCH_COUNT) - 1);
         has_fair_step = false;
         digest = 0;
         sort_slots()
       }
     }
  od
}
