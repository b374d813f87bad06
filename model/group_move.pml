/*
 * A group moves from shard 0 to shard 1, back, and there again.
 *
 * Properties: two shards never both serve it, the serving one has every confirmed update, and a
 * committed checkpoint of some shard always holds the data.
 *
 * Each shard's log is one atomic state. Hostile members can have any signed placement or order
 * committed at any later time, and again. The administrator can be killed at any step, and then
 * knows only the placement. A truncation undoes what a shard's last checkpoint lacks, but only if
 * that is no confirmed update, whose loss the operator would have accepted.
 */
#include "property.inc"

#define MOVE_COUNT 3
#define MAX_UPDATES 3
#define TARGET(move) ((move) % 2)
#define SOURCE(move) (1 - (move) % 2)

mtype = { ABSENT, RESERVED, SERVING, FROZEN, RELEASED };

mtype state[2], saved_state[2];
byte move_id[2], saved_move_id[2], data[2], saved_data[2];
byte confirmed, signed_move;
bool freeze_order[MOVE_COUNT + 1], adopt_order[MOVE_COUNT + 1], release_order[MOVE_COUNT + 1];
byte snapshot[MOVE_COUNT + 1];
bool one_owner, nothing_lost, data_is_saved;

#define HOLDS(value) (value == SERVING || value == FROZEN || value == RELEASED)
#define IS(shard, value, move) (state[shard] == value && move_id[shard] == move)
#define IS_SAVED(shard, value, move) (saved_state[shard] == value && saved_move_id[shard] == move)

proctype shard(byte own) {
end:
  do
  :: d_step { state[own] == SERVING && confirmed < MAX_UPDATES ->
       check_property(nothing_lost, data[own] == confirmed); confirmed++; data[own]++ }
  :: d_step { saved_state[own] = state[own]; saved_move_id[own] = move_id[own]; saved_data[own] = data[own];
       check_property(data_is_saved, HOLDS(saved_state[0]) || HOLDS(saved_state[1])) }
  :: d_step { data[own] == saved_data[own] || (IS_SAVED(own, RESERVED, move_id[own]) && data[own] == snapshot[move_id[own]]) ->
       state[own] = saved_state[own]; move_id[own] = saved_move_id[own]; data[own] = saved_data[own];
       check_property(one_owner, state[0] != SERVING || state[1] != SERVING) }
  :: d_step { state[own] == RELEASED -> state[own] = ABSENT;
#ifdef NO_TOMBSTONE
       move_id[own] = 0
#endif
     }
  od
}

/* What the logs do with the placements and orders of one move. */
proctype entries(byte move) {
end:
  do
  :: d_step { move <= signed_move && state[SOURCE(move)] == SERVING && move > move_id[SOURCE(move)] -> move_id[SOURCE(move)] = move }
  :: d_step { move <= signed_move && state[TARGET(move)] == ABSENT && move > move_id[TARGET(move)] ->
       state[TARGET(move)] = RESERVED; move_id[TARGET(move)] = move }
  :: d_step { freeze_order[move] && IS(SOURCE(move), SERVING, move) -> state[SOURCE(move)] = FROZEN }
#ifdef ADOPT_ANY_MOVE
  :: d_step { adopt_order[move] && state[TARGET(move)] == RESERVED ->
#else
  :: d_step { adopt_order[move] && IS(TARGET(move), RESERVED, move) ->
#endif
       state[TARGET(move)] = SERVING; data[TARGET(move)] = snapshot[move];
       check_property(one_owner, state[SOURCE(move)] != SERVING) }
  :: d_step { release_order[move] && IS(SOURCE(move), FROZEN, move) -> state[SOURCE(move)] = RELEASED }
  od
}

/* It keeps no state of its own, so every step is also that of a repeated command. */
proctype administrator() {
end:
  do
  :: d_step { signed_move < MOVE_COUNT && (signed_move == 0 || IS(SOURCE(signed_move), RELEASED, signed_move)) -> signed_move++ }
  :: d_step { signed_move > 0 -> freeze_order[signed_move] = true }
#ifdef ADOPT_BEFORE_CHECKPOINT
  :: d_step { IS(SOURCE(signed_move), FROZEN, signed_move) ->
#else
  :: d_step { IS(SOURCE(signed_move), FROZEN, signed_move) && IS_SAVED(SOURCE(signed_move), FROZEN, signed_move) ->
#endif
       adopt_order[signed_move] = true; snapshot[signed_move] = data[SOURCE(signed_move)] }
#ifdef RELEASE_BEFORE_CHECKPOINT
  :: d_step { signed_move > 0 && IS(TARGET(signed_move), SERVING, signed_move) ->
#else
  :: d_step { signed_move > 0 && IS_SAVED(TARGET(signed_move), SERVING, signed_move) ->
#endif
       release_order[signed_move] = true }
  od
}

init {
  atomic {
    state[0] = SERVING; saved_state[0] = SERVING; state[1] = ABSENT; saved_state[1] = ABSENT;
    run shard(0); run shard(1); run entries(1); run entries(2); run entries(3); run administrator()
  }
}
