/*
 * A group's log, its branch table, and one position that a client saves.
 *
 * Properties: the table contains the position only if the log still has the entry that the client
 * read, and it does whenever the log has.
 *
 * Each entry has a unique content. A rollback puts back a copy of the log and of the table, so the
 * hosts keep no trace of the withdrawn branches. The clock may be behind afterwards. One member
 * stands for 3 matching copies. It outlives a cold start, and the client's lease may be of any
 * earlier time. The table drops no fork, and the group stays in its shard.
 */
#include "property.inc"

#define MAX_LENGTH 3
#define MAX_FORKS 3
#define MAX_APPENDS 4

typedef Log {
  byte length;
  byte contents[MAX_LENGTH + 1];
  byte fork_count;
  byte ids[MAX_FORKS + 1]; /* ids[0] is the root. */
  byte last_indexes[MAX_FORKS + 1];
};

Log log, backup, lease;
bool has_backup, has_position;
byte content_count, branch_count, append_count, member_branch;
byte read_id, commit_id, position_index, position_content;
bool withdrawn_entry_is_refused, retained_entry_is_accepted;

#define current_id(table) table.ids[table.fork_count]

inline copy_log(target, source) {
  target.length = source.length;
  target.fork_count = source.fork_count;
  for (step : 0 .. MAX_LENGTH) { target.contents[step] = source.contents[step] }
  for (step : 0 .. MAX_FORKS) {
    target.ids[step] = source.ids[step];
    target.last_indexes[step] = source.last_indexes[step]
  }
}

inline begin_branch(last_index) {
  branch_count++;
  log.fork_count++;
#ifdef ID_IS_TIME
  current_id(log) = log.ids[log.fork_count - 1] + 1; /* A slow clock follows the last record. */
#else
  current_id(log) = branch_count;
#endif
  log.last_indexes[log.fork_count] = last_index;
  member_branch = current_id(log)
}

/* Sets is_contained if the branch is listed, and no later fork lies below the position. */
inline check_branch(id) {
  is_kept = false;
  for (step : 0 .. log.fork_count) {
    if
    :: log.ids[step] == id -> is_kept = true
#ifdef DATE_BY_TIME
    :: log.ids[step] != id && position_index > log.last_indexes[step] -> skip
#endif
    :: log.ids[step] != id && position_index > log.last_indexes[step] -> is_kept = false
    :: else
    fi
  }
  is_contained = is_contained || is_kept
}

inline read_entry() {
  has_position = true;
  position_content = log.contents[position_index];
  read_id = current_id(lease);
  for (step : 1 .. lease.fork_count) {
    if
#ifdef COMMIT_BRANCH_IGNORES_REPLAY
    :: position_index > lease.last_indexes[step] && commit_id == lease.ids[step - 1] &&
       (step == 1 || lease.last_indexes[step] >= lease.last_indexes[step - 1]) ->
#else
    :: position_index > lease.last_indexes[step] ->
#endif
      commit_id = lease.ids[step]
    :: else
    fi
  }
#ifdef NO_COMMIT_BRANCH
  commit_id = read_id
#endif
}

#ifdef NO_BRANCH_NOTICE
#define counts_member() true
#else
#define counts_member() (member_branch == current_id(lease))
#endif

active proctype cell() {
  byte step, index;
  bool is_kept, is_contained;
  do
  :: atomic {
       if
       :: log.length < MAX_LENGTH && append_count < MAX_APPENDS ->
         append_count++;
         log.length++;
         content_count++;
         log.contents[log.length] = content_count
       :: !has_backup -> has_backup = true; copy_log(backup, log)
       :: branch_count < MAX_FORKS -> begin_branch(log.length) /* A cold start. */
       :: branch_count < MAX_FORKS && has_backup -> /* A rollback, or a restore. */
         copy_log(log, backup);
#ifdef NO_FORK_AT_ROLLBACK
         member_branch = current_id(log)
#else
         begin_branch(log.length)
#endif
       :: branch_count < MAX_FORKS && log.length > 0 -> /* A truncation. */
         log.contents[log.length] = 0;
         log.length--;
         begin_branch(log.length)
       :: branch_count < MAX_FORKS && log.length > 0 -> /* A replay keeps the indexes. */
         select (index : 0 .. log.length - 1);
         for (step : index + 1 .. log.length) {
           content_count++;
           log.contents[step] = content_count
         }
         begin_branch(index)
       :: !has_position -> copy_log(lease, log)
       :: !has_position && log.length > 0 && counts_member() ->
         select (position_index : 1 .. log.length);
         read_entry()
       fi;
       if
       :: has_position ->
         check_branch(read_id);
         check_branch(commit_id);
         is_kept = log.contents[position_index] == position_content;
         check_property(withdrawn_entry_is_refused, is_kept || !is_contained);
         check_property(retained_entry_is_accepted, is_contained || !is_kept)
       :: else
       fi;
       step = 0;
       index = 0;
       is_kept = false;
       is_contained = false
     }
  :: break
  od
}
