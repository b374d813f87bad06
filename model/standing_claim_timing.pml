/*
 * What standing_claim.pml omits: the agreed time, the gateways' leases and bounds of that time, an
 * extension's interlock, and a selection. A console sends a select and then its operate, and two
 * gateways take turns. A gateway may be paused between any two steps.
 *
 * A write directly follows its grant's use or its claim, as the lease's exclusion ensures. Messages
 * commit at once, except an END. Not modelled: epochs, tags and lost messages.
 *
 * Each macro in an #ifdef selects a broken variant.
 */
#define MAX_TIME 5
#define MAX_GRANT_AGE 1
#define MAX_LEASE_AGE 1
#define LEASE_DURATION 3
#define LIFETIME 3
#define MAX_LEASE_COUNT 2
#define SELECT 1
#define OPERATE 2

byte now;

/* The group. A standing claim has the id of its lease. Array index 0 is unused. */
byte lease_count, lease_id, extension_time;
byte claim_id, granted_number;
byte command_count, issue_time[3], grant_id[3];
bool is_claimed[3], has_result[3], is_interlocked;

/* The gateways. */
byte own_lease[2], own_claim[2], last_used[2], ending_id[2], selected_lease[2];

/* History variables. */
byte interlock_time, activity_time[2], select_lease;
bool is_written[3];

#define CHECK_PROPERTY(name, condition) name = (condition); assert(name); name = false
bool executes_at_most_once, write_precedes_expiry, interlock_is_recent, operate_follows_select;
bool holder_was_recently_active, one_commit_is_unreachable;

#define IS_HELD(id) ((id) != 0 && lease_id == (id) && now < extension_time + LEASE_DURATION)
#ifdef GRANT_WITHOUT_RECENT_LEASE
#define IS_VALID IS_HELD(claim_id)
#else
#define IS_VALID (IS_HELD(claim_id) && now <= extension_time + MAX_LEASE_AGE)
#endif
#define IS_OPEN(n) ((n) != 0 && (n) <= command_count && !has_result[n])
#define HAS_GRANT(p) (own_claim[p] != 0 && grant_id[command_count] == own_claim[p] && \
  command_count > last_used[p])

/* A gateway knows the agreed time within 1. */
#ifdef USE_BY_LOWER_BOUND
#define MAY_USE (now <= issue_time[command_count] + MAX_GRANT_AGE + 1)
#else
#define MAY_USE (now <= issue_time[command_count] + MAX_GRANT_AGE)
#endif
#ifdef USE_WITHOUT_EXPIRY_CHECK
#define IS_UNEXPIRED true
#else
#define IS_UNEXPIRED (now < issue_time[command_count] + (command_count == OPERATE -> 1 : LIFETIME))
#endif
#ifdef GRANT_SKIPS_SELECTION_CHECK
#define IS_SELECTED(p, has_grant) (has_grant || selected_lease[p] == own_lease[p])
#else
#define IS_SELECTED(p, has_grant) (selected_lease[p] == own_lease[p])
#endif
#ifdef CLAIM_AFTER_RETURN_SKIPS_INTERLOCK
#define IS_PERMITTED (!is_interlocked || grant_id[command_count] != 0)
#else
#define IS_PERMITTED (!is_interlocked)
#endif

inline commit_command() {
  command_count++;
  issue_time[command_count] = now;
  if
  :: IS_VALID ->
    CHECK_PROPERTY(holder_was_recently_active,
      now <= activity_time[own_lease[1] == claim_id] + MAX_LEASE_AGE ||
      (own_lease[0] != claim_id && own_lease[1] != claim_id));
    is_claimed[command_count] = true;
    grant_id[command_count] = claim_id;
    granted_number = command_count
  :: else
  fi
}

/* The operate has a lifetime of 1, so that it can expire while its grant is fresh. */
inline write_command(p, has_grant) {
  if
  :: IS_HELD(own_lease[p]) && IS_UNEXPIRED && (command_count == SELECT || IS_SELECTED(p, has_grant)) ->
    CHECK_PROPERTY(executes_at_most_once, !is_written[command_count]);
    CHECK_PROPERTY(write_precedes_expiry,
      now < issue_time[command_count] + (command_count == OPERATE -> 1 : LIFETIME));
    CHECK_PROPERTY(interlock_is_recent, !is_interlocked || now <= interlock_time + MAX_GRANT_AGE);
    CHECK_PROPERTY(operate_follows_select, command_count == SELECT || select_lease == own_lease[p]);
#ifdef REACH_ONE_COMMIT
    CHECK_PROPERTY(one_commit_is_unreachable, command_count == SELECT || !has_grant);
#endif
    is_written[command_count] = true;
    selected_lease[p] = own_lease[p];
    select_lease = own_lease[p]
  :: else
  fi
}

inline send_end(p) {
  ending_id[p] = own_claim[p];
  own_claim[p] = 0
}

inline commit_end(p) {
  if
  :: claim_id == ending_id[p] ->
    if
#ifdef END_IGNORES_USE
    :: IS_OPEN(granted_number) -> is_claimed[granted_number] = false
#else
    :: IS_OPEN(granted_number) && granted_number > last_used[p] -> is_claimed[granted_number] = false
#endif
    :: else
    fi;
    claim_id = 0;
    granted_number = 0
  :: else
  fi;
  ending_id[p] = 0
}

inline extend_lease(p) {
  extension_time = now;
  activity_time[p] = now
}

#define GATEWAY_STEPS(p) \
  :: d_step { !IS_HELD(lease_id) && lease_count < MAX_LEASE_COUNT && own_claim[p] == 0 && \
              ending_id[p] == 0 -> \
       lease_count++; lease_id = lease_count; own_lease[p] = lease_id; extend_lease(p); \
       own_claim[p] = lease_id; last_used[p] = 0; claim_id = lease_id; granted_number = 0 } \
  :: d_step { IS_HELD(own_lease[p]) -> extend_lease(p) } \
  :: d_step { IS_HELD(own_lease[p]) -> lease_id = 0 } \
  :: d_step { own_claim[p] != 0 -> send_end(p) } \
  :: d_step { ending_id[p] != 0 -> commit_end(p) } \
  :: d_step { IS_OPEN(command_count) && HAS_GRANT(p) && MAY_USE -> \
       last_used[p] = command_count; write_command(p, true) } \
  :: d_step { IS_OPEN(command_count) && !is_claimed[command_count] && IS_HELD(own_lease[p]) && \
              IS_PERMITTED -> \
       is_claimed[command_count] = true; extend_lease(p); write_command(p, false) } \
  /* A crash, after which the lease runs out. */ \
  :: d_step { own_lease[p] != 0 -> \
       own_lease[p] = 0; own_claim[p] = 0; last_used[p] = 0; ending_id[p] = 0; selected_lease[p] = 0 }

active proctype run_system() {
end:
  do
  :: d_step { now < MAX_TIME -> now++ }
  :: d_step { !is_interlocked -> is_interlocked = true; interlock_time = now }
  :: d_step { command_count < OPERATE && !IS_OPEN(command_count) && !is_interlocked ->
       commit_command() }
  :: d_step { IS_OPEN(command_count) -> has_result[command_count] = true }
  GATEWAY_STEPS(0)
  GATEWAY_STEPS(1)
  od
}
