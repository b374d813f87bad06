/*
 * The adoption of one snapshot by an empty group.
 *
 * Properties: a committed ADOPT record that takes effect has its files on a correct host, and it
 * never replaces a confirmed update.
 *
 * The slots are 3 correct members, since a quorum needs 2 beside the 2 hostile ones, which vote
 * without any file. The administrator's offer may begin and end at any time. A view or a committed
 * checkpoint voids all votes, and every restart commits a view before the replica is current again.
 */
#include "property.inc"

#define ALL_SLOTS 7
#define HAS(mask) ((mask) & bit_of_slot)
#define ADD(mask) mask = mask | bit_of_slot
#define REMOVE(mask) mask = mask & (ALL_SLOTS ^ bit_of_slot)

byte offered, files, counted, applied;
byte voting;      /* The member repeats its vote. */
byte withdrawing; /* It has stopped, and waits for a void. */
byte joining;     /* A new incarnation, which does not know of its predecessor's vote. */
byte voided;      /* A void has followed the withdrawal or the restart. */
bool is_committed, has_data, is_effective, is_disk_lost;
bool files_survive, data_survives;

active [3] proctype member() {
  byte bit_of_slot = 1 << _pid;
end:
  do
  :: d_step { offered = offered ^ bit_of_slot }
  :: d_step { HAS(offered) || (is_effective && files != 0) -> ADD(files) }
#ifdef VOTE_BEFORE_SYNC
  :: d_step { HAS(offered) && !HAS(withdrawing | joining) -> ADD(voting) }
#else
  :: d_step { HAS(offered) && HAS(files) && !HAS(withdrawing | joining) -> ADD(voting) }
#endif
  :: d_step { HAS(voting) -> ADD(counted) }
  :: d_step { HAS(voting) && !HAS(offered) -> REMOVE(voting); REMOVE(voided);
#ifndef DELETE_AT_WITHDRAWAL
       ADD(withdrawing)
#endif
     }
  :: d_step { REMOVE(voting); REMOVE(withdrawing); REMOVE(offered); REMOVE(voided);
#ifndef DELETE_AT_RESTART
       ADD(joining)
#endif
     }
#ifdef DELETE_WITH_BACKLOG
  :: d_step { HAS(voided) -> REMOVE(withdrawing); REMOVE(joining) }
#else
  :: d_step { HAS(voided) && (!is_committed || HAS(applied)) -> REMOVE(withdrawing); REMOVE(joining) }
#endif
  :: d_step { !HAS(offered | voting | withdrawing | joining) && !(is_effective && HAS(applied)) -> REMOVE(files) }
  :: d_step { is_committed && (HAS(files) || !is_effective) -> ADD(applied) }
  :: d_step { !is_disk_lost -> is_disk_lost = true; REMOVE(files); REMOVE(voting) }
  od
}

active proctype log() {
end:
  do
  :: d_step { counted = 0; voided = ALL_SLOTS }
  :: d_step { !is_committed -> has_data = true }
  :: d_step { !is_committed && (counted & (counted - 1)) != 0 -> is_committed = true;
#ifdef CHECK_ONLY_AT_VOTE
       is_effective = true;
#else
       is_effective = !has_data;
#endif
       check_property(data_survives, !(is_effective && has_data))
     }
  :: d_step { check_property(files_survive, !is_effective || files != 0) }
  od
}
