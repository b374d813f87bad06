/*
 * A correct client's 2 requests, with a quorum of exactly 4 correct members.
 *
 * Properties: when no fair step is enabled, both requests are applied and no batch of the client is
 * open; and no run is infinite.
 *
 * The members read the log in lockstep, and a proposal commits in one step, which open_batches.pml
 * justifies. The requests share a session. With -DTWO_SESSIONS they are independent, and together
 * exceed the client's window. Hostile clients may fill the byte limit for held requests at any time.
 */
#define SLOT_COUNT 4
#include "property.inc"
#include "slots.inc"

#define MAX_CHECKPOINTS 2
#ifdef TWO_SESSIONS
#define WINDOW 1
#define is_early(request) false
#else
#define WINDOW 2
#define is_early(request) ((request) == 1 && !is_applied[0])
#endif

#define RECEIVED(request) (1 << (request))
#define DIRECT_OPEN(request) (4 << (request))
#define COMMITTED(request) (16 << (request))        /* The state of the member's PendingRequest. */
#define PROPOSAL_DECIDED(request) (64 << (request)) /* The tally ignores that proposal's digest. */

#define is_pending() (has_any(slot, RECEIVED(request)) && !has_any(slot, COMMITTED(request)) && \
                      !is_applied[request] && !(request == 1 && is_held))
#define can_receive() (!has_any(slot, RECEIVED(request)) && \
                       (!is_early(request) || has_any(slot, RECEIVED(0))))
#define can_vote() (is_pending() && !has_any(slot, DIRECT_OPEN(request)) && !is_decided[request] && \
                    has_any(slot, DIRECT_OPEN(1 - request)) < WINDOW)
#define can_propose() (is_pending() && !has_any(slot, PROPOSAL_DECIDED(request)))
#define can_commit(vote_count) \
  (!is_decided[request] && count_slots(DIRECT_OPEN(request)) >= (vote_count))
#if defined(READING_COMMITTED_IS_FINAL)
#define can_reopen() false
#elif defined(NO_WAIT_FOR_PREDECESSOR)
#define can_reopen() (has_any(slot, COMMITTED(request)) && !is_applied[request])
#else
#define can_reopen() (has_any(slot, COMMITTED(request)) && !is_applied[request] && !is_early(request))
#endif

bool is_applied[2], is_decided[2], is_held, has_uncommitted_checkpoint;
byte request, checkpoint_count;
bool has_fair_step, all_requests_apply = true, no_batch_stays_open = true;

inline deliver_request() {
  for (other : 0 .. 3) { set_flags(other, has_any(other, RECEIVED(request)) * COMMITTED(request)) }
  if
#ifndef NO_HOLDING
  :: is_early(request) -> printf("request 1 is held\n"); is_held = true
#endif
  :: is_early(request) && !is_held -> printf("request 1 is early, and is not held\n")
  :: else ->
     is_applied[request] = true;
     is_applied[1] = is_applied[1] || is_held;
     is_held = false
  fi;
#ifndef READING_ONLY_OWN_COMMIT_CLOSES
  clear_all_slots(is_applied[0] * DIRECT_OPEN(0) | is_applied[1] * DIRECT_OPEN(1))
#endif
}

inline take_step() {
  if
  :: can_receive() ->
     printf("member %d receives request %d\n", get_id(slot), request);
     set_flags(slot, RECEIVED(request))
  :: can_vote() ->
     printf("member %d votes directly for request %d\n", get_id(slot), request);
     set_flags(slot, DIRECT_OPEN(request))
  /* Fair at 4 votes. At 2 or 3 it needs the hostile members. */
  :: slot == 0 && can_commit(2) ->
     printf("request %d commits directly\n", request);
     is_decided[request] = true;
     clear_all_slots(DIRECT_OPEN(request));
     deliver_request()
  :: can_propose() ->
     printf("request %d commits in a proposal of member %d\n", request, get_id(slot));
#ifdef READING_PROPOSAL_HAS_NO_INDEX
     set_flags(slot, PROPOSAL_DECIDED(request));
#endif
     deliver_request()
  :: can_reopen() ->
     printf("member %d makes request %d pending again\n", get_id(slot), request);
     clear_flags(slot, COMMITTED(request))
  :: slot == 0 && request == 0 && checkpoint_count < MAX_CHECKPOINTS ->
     printf("a checkpoint is taken, and drops the held requests\n");
     checkpoint_count++;
     has_uncommitted_checkpoint = true;
     is_held = false
  :: slot == 0 && request == 0 && has_uncommitted_checkpoint ->
     printf("the checkpoint commits, and voids the votes\n");
     has_uncommitted_checkpoint = false;
     is_decided[0] = false;
     is_decided[1] = false;
     clear_all_slots(3 * DIRECT_OPEN(0) | 3 * PROPOSAL_DECIDED(0))
  fi
}

/* A selection without an enabled step ends in one terminal state, so that it is not a cycle. */
inline reset_state() {
  for (other : 0 .. 1) { is_applied[other] = false; is_decided[other] = false }
  is_held = false; has_uncommitted_checkpoint = false; request = 0; checkpoint_count = 0; slot = 0;
  initialize_slots(0)
}

active proctype run_group() {
  d_step { initialize_slots(0) }
accept_infinite_run:
  do
  :: atomic {
       select_slot();
       select (request : 0 .. 1);
       if
       :: take_step()
       :: else -> d_step { reset_state() }; break
       fi;
       d_step {
         has_fair_step = has_uncommitted_checkpoint;
         for (slot : 0 .. 3) {
           for (request : 0 .. 1) {
             has_fair_step = has_fair_step || can_receive() || can_vote() || can_propose();
             has_fair_step = has_fair_step || can_commit(4) || can_reopen()
           }
         }
         check_property(all_requests_apply, has_fair_step || is_applied[0] && is_applied[1]);
         check_property(no_batch_stays_open, has_fair_step || count_slots(3 * DIRECT_OPEN(0)) == 0);
         has_fair_step = false;
         request = 0;
         sort_slots()
       }
     }
  od
}
