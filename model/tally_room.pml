/*
 * Repeated votes against a tally that keeps each voter's newest ROOM votes.
 *
 * Property: a batch that all 4 correct members have open commits within 2 periods of repetition.
 *
 * Batch 0 is that batch. The others come from hostile clients, each within its own limit, and never
 * commit. A vote names no source, so the wormhole cannot prefer batch 0. Each voter repeats its open
 * votes in a cycle, from any phase, and all voters have the same rate.
 */
#include "property.inc"

#define ROOM 6
#ifdef READING_NO_TOTAL_LIMIT
#define OPEN_COUNT (2 * ROOM)
#else
#define OPEN_COUNT ROOM
#endif

byte next_batches[4];
byte remaining_room[4]; /* The votes after which the tally evicts batch 0, or 0 if it is absent. */
byte voter, round_count;
bool is_committed, batch_commits = true;

active proctype run_voters() {
  for (voter : 0 .. 3) {
    atomic {
      do
      :: next_batches[voter] < OPEN_COUNT - 1 -> next_batches[voter]++
      :: break
      od;
      printf("voter %d starts its cycle at batch %d\n", voter, next_batches[voter])
    }
  }
  skip;
  d_step {
    for (round_count : 1 .. 2 * OPEN_COUNT) {
      for (voter : 0 .. 3) {
        if
        :: next_batches[voter] == 0 -> remaining_room[voter] = ROOM
        :: next_batches[voter] != 0 && remaining_room[voter] > 0 -> remaining_room[voter]--
        :: else
        fi;
        next_batches[voter] = (next_batches[voter] + 1) % OPEN_COUNT;
        is_committed = is_committed ||
          remaining_room[0] * remaining_room[1] * remaining_room[2] * remaining_room[3] > 0
      }
    }
    check_property(batch_commits, is_committed)
  }
}
