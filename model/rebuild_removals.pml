/*
 * The rules for removing a member before its swap, for 7 slots. The model is untimed.
 *
 * By default any member may crash or become a suspect, and a transfer need never finish:
 *   view_keeps_four    no removal without a ready successor leaves fewer than 4 members;
 *   four_can_return    4 slots are members or restart on their directories, with no transfer;
 *   order_keeps_six    an operator's order leaves 6 members, so that 4 are correct.
 * With -DHOSTS_WORK only 2 hostile slots crash or miss T_D, though any member may be a suspect:
 *   kill_is_enabled    the kill of a member at its exposure bound is enabled;
 *   four_are_correct   4 members are correct.
 *
 * The coordinator decides a removal on committed state, and the log applies it later.
 */
#include "property.inc"
#include "slots.inc"

#define MEMBER 1
#define RESTARTING 2        /* Out of the view, and restarting on its directory. */
#define SUCCESSOR 4         /* A successor is transferring the state. */
#define AT_BOUND 8
#define REMOVED_FIRST 16    /* Removed as a suspect or on an order; its successor is not ready. */
#define HOSTILE 32
#define BOUND_COMMAND 64
#define SUSPECT_COMMAND 128
#define ORDER_COMMAND 256
#define COMMANDS 448
#define MAX_COMMANDS 2

#define count_members() count_slots(MEMBER)
#ifdef NO_ONE_AT_A_TIME
#define is_position_free() true
#else
#define is_position_free() (count_slots(REMOVED_FIRST) == 0)
#endif
#if defined(NO_MINIMUM_AT_BOUND)
#define allows_kill() true
#elif defined(NO_KILL_AT_BOUND)
#define allows_kill() false
#elif defined(READING_KILL_IS_ONE_AT_A_TIME)
#define allows_kill() (count_members() > 4 && is_position_free())
#else
#define allows_kill() (count_members() > 4)
#endif
#ifdef READING_SUSPECT_HAS_NO_MINIMUM
#define allows_exclusion() is_position_free()
#else
#define allows_exclusion() (count_members() > 4 && is_position_free())
#endif
#ifdef NO_SEVEN_FOR_ORDER
#define allows_order() (count_members() > 4 && is_position_free())
#else
#define allows_order() (count_members() == 7 && is_position_free())
#endif
#if defined(READING_PREDECESSOR_NEVER_RESTARTS)
#define allows_restart() (!has_any(slot, SUCCESSOR))
#elif defined(NO_RESTART_EXCEPTION)
#define allows_restart() true
#else
#define allows_restart() (!has_any(slot, SUCCESSOR) || count_members() < 4)
#endif
#ifdef READING_CHECK_AT_DECISION_ONLY
#define passes_recheck(condition) true
#else
#define passes_recheck(condition) (condition)
#endif
#ifdef HOSTS_WORK
#define may_fail() has_any(slot, HOSTILE)
#else
#define may_fail() true
#endif
#ifdef READING_JOINERS_NOT_COUNTED
#define may_miss_deadline() true
#else
#define may_miss_deadline() may_fail()
#endif
#define is_member_with(index, flags) (has_any(index, MEMBER) && has_any(index, flags))
#define may_decide() (has_any(slot, MEMBER) && !has_any(slot, COMMANDS) && \
                      count_slots(COMMANDS) < MAX_COMMANDS)

bool view_keeps_four = true, four_can_return = true, order_keeps_six = true;
bool kill_is_enabled = true, four_are_correct = true;

inline remove_member(flags) {
  clear_flags(slot, MEMBER | AT_BOUND | COMMANDS);
  set_flags(slot, SUCCESSOR | flags);
  check_property(view_keeps_four, count_members() >= 4)
}

inline step_slot() {
  if
  :: !has_any(slot, SUCCESSOR) ->
     printf("slot %d: its turn starts a successor\n", get_id(slot));
     set_flags(slot, SUCCESSOR)
  :: has_any(slot, SUCCESSOR) ->
     printf("slot %d: a correct successor becomes the member\n", get_id(slot));
     clear_flags(slot, 511);
     set_flags(slot, MEMBER)
  :: is_member_with(slot, SUCCESSOR) && !has_any(slot, AT_BOUND) && may_miss_deadline() ->
     printf("slot %d: the successor is late, and the member reaches its bound\n", get_id(slot));
     set_flags(slot, AT_BOUND)
  :: has_any(slot, MEMBER) && may_fail() ->
     printf("slot %d: the member crashes\n", get_id(slot));
     clear_flags(slot, MEMBER | COMMANDS);
     if
     :: allows_restart() -> set_flags(slot, RESTARTING)
     :: else -> clear_flags(slot, AT_BOUND)
     fi
  :: has_any(slot, RESTARTING) ->
     printf("slot %d rejoins after its restart\n", get_id(slot));
     clear_flags(slot, RESTARTING);
     set_flags(slot, MEMBER)
#ifdef HOSTS_WORK
  :: !has_any(slot, HOSTILE) && count_slots(HOSTILE) < 2 ->
     printf("slot %d becomes hostile\n", get_id(slot));
     set_flags(slot, HOSTILE)
#endif
  :: has_any(slot, AT_BOUND) && may_decide() && allows_kill() ->
     printf("slot %d: the coordinator decides the kill\n", get_id(slot));
     set_flags(slot, BOUND_COMMAND)
  :: may_decide() && allows_exclusion() ->
     printf("slot %d: the coordinator decides to remove the suspect\n", get_id(slot));
     set_flags(slot, SUSPECT_COMMAND)
  :: may_decide() && allows_order() ->
     printf("slot %d: the coordinator decides to remove it on an order\n", get_id(slot));
     set_flags(slot, ORDER_COMMAND)
  :: has_any(slot, COMMANDS) ->
     printf("slot %d: the log applies the command, member_count=%d\n", get_id(slot), count_members());
     if
     :: has_any(slot, BOUND_COMMAND) && passes_recheck(allows_kill()) -> remove_member(0)
     :: has_any(slot, SUSPECT_COMMAND) && passes_recheck(allows_exclusion()) ->
        remove_member(REMOVED_FIRST)
     :: has_any(slot, ORDER_COMMAND) && allows_order() ->
        remove_member(REMOVED_FIRST);
        check_property(order_keeps_six, count_members() >= 6)
     :: else -> clear_flags(slot, COMMANDS)
     fi
  fi
}

active proctype run_group() {
  d_step { initialize_slots(MEMBER) }
  do
  :: atomic {
       select_slot();
       step_slot();
       d_step {
#ifdef HOSTS_WORK
         check_property(kill_is_enabled, sum_slots(is_member_with, AT_BOUND) == 0 || allows_kill());
#ifndef READING_JOINERS_NOT_COUNTED
         check_property(four_are_correct, count_members() - sum_slots(is_member_with, HOSTILE) >= 4);
#endif
#endif
         check_property(four_can_return, count_slots(MEMBER | RESTARTING) >= 4);
         sort_slots()
       }
     }
  od
}
