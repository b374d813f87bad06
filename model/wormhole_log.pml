/*
 * The wormhole log: Raft with the restart rule and the cold start, on disks that may be lost or
 * rolled back.
 *
 * Properties: committed logs never differ at an index, and whoever takes office in a term after a
 * commit holds the committed entries.
 *
 * A host handles a request while its sender still waits for the answer. The answer is recorded at
 * once but may be used at any later time, also after the host that gave it has restarted and
 * forgotten it. Boot ids are not stored: each entry has a mask of the hosts whose current boot it
 * names, and a restart clears the host's bit everywhere. A lost disk holds any shorter log and any
 * earlier term, possibly none, and counts until its host is a voter again. The model lets any host
 * that is not a voter attempt a cold start at any time, and does not know that a disk is empty; the
 * product is stricter in both. A host that reports another log counts as a lost disk, and gives no
 * promise. The model has one history: a forced start gives up its properties.
 *
 * Any voter may vote at any time, unasked, for any host whose log covers its own. That includes the
 * selection after suspicions, a requested vote and a handover. The candidate need not have entered
 * the term, nor vote for itself, and takes office before its term is durable. A vote names the
 * candidate's last entry, so one for a log that has changed only raises its sender's term.
 * In a handover the named entry may still be on its way to the candidate. Such a vote counts only
 * after that entry's arrival, which commutes with the vote, so the model takes the arrival first.
 *
 * Followers also commit by each other's acknowledgements. A quorum of them is available to every
 * follower of their term at any later time, also after their senders or the coordinator have
 * restarted or left the term. Unlike in the product, the coordinator's own counts too, so that with
 * 3 hosts a follower outside the quorum commits.
 *
 * Broken variants: -DPEER_COMMIT_WITHOUT_MATCH, -DPEER_ACK_FROM_LATER_TERM,
 * -DHANDOVER_WITHOUT_VOTE, -DHANDOVER_WITHOUT_LOG_CHECK, -DVOTE_OUTLASTS_LOG, -DVOTE_WITHOUT_TERM,
 * -DNO_BOOT_ID_RULE, -DADMIT_ON_OLD_BOOT_ID, -DADMIT_BEFORE_COMMIT,
 * -DCOUNT_UNSYNCED_ENTRY, -DCOLD_START_WITHOUT_PROMISE, -DCOLD_START_ACCEPTS_ANY_BOOT,
 * -DCOLD_START_SKIPS_INTACT_DISK, -DCOLD_START_MIN=<a bare majority>.
 */
#ifndef HOST_COUNT
#define HOST_COUNT 3
#endif
#ifndef MAX_LOST_DISKS
#define MAX_LOST_DISKS 1
#endif
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_LENGTH
#define MAX_LENGTH 2
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 3
#endif
#define QUORUM (HOST_COUNT / 2 + 1)

/* The fewest hosts that include an intact disk of every quorum: 6 of 7 with 2 lost disks. */
#ifndef COLD_START_MIN
#define COLD_START_MIN (HOST_COUNT - QUORUM + MAX_LOST_DISKS + 1)
#endif

#define bit(offset) (1 << (offset))
#define has(mask, offset) (((mask) >> (offset)) & 1)
#define count(mask) (has(mask, 0) + has(mask, 1) + has(mask, 2) + has(mask, 3) + has(mask, 4))
#define IS_OPEN bit(7)        /* Marks the acknowledgers of an uncommitted entry of the current term. */
#define ALL_HOSTS (bit(HOST_COUNT) - 1)

/* An entry's id is its term and its author. */
#define create_id(host) (hosts[host].term * 8 + (host))
#define get_last_term(host) (hosts[host].length == 0 -> 0 : hosts[host].ids[hosts[host].length - 1] / 8)
#define get_rank(host) (get_last_term(host) * 8 + hosts[host].length)

mtype = { FOLLOWER, COLD_CANDIDATE, COORDINATOR };

typedef Host {
  byte term;
  byte length;
  byte ids[MAX_LENGTH];
  byte boots[MAX_LENGTH];     /* The hosts whose current boot the entry names. */
  bool is_cold[MAX_LENGTH];   /* Whether a cold start wrote the entry. */
  mtype role = FOLLOWER;
  byte votes;                 /* The votes for this host's present log in vote_term. */
  byte vote_term;
  byte unsynced_terms;        /* How far a restart may set the term back. */
  byte supporters;            /* The promises that a cold candidate has been given. */
  byte invited_boots;         /* The hosts that have not restarted since the cold start began. */
  byte acknowledgers[MAX_LENGTH];
  byte unsynced_count;        /* The last entries, which a restart may lose. */
  byte commit_length
}

Host hosts[HOST_COUNT];
byte voters = ALL_HOSTS;
byte lost_disks, restart_count;
byte committed_ids[MAX_LENGTH], committed_length, committed_term;
byte quorum_positions[MAX_TERM + 1]; /* By term, a mask of the positions that a quorum acknowledged. */
byte self, peer, next_term;
hidden byte offset, other;

inline discard_votes(host) {
  hosts[host].votes = 0;
  hosts[host].vote_term = 0
}

inline step_down(host) {
  hosts[host].role = FOLLOWER;
  hosts[host].supporters = 0;
  hosts[host].invited_boots = 0;
  hosts[host].commit_length = 0;
  for (offset : 0 .. MAX_LENGTH - 1) { hosts[host].acknowledgers[offset] = 0 }
  skip
}

/* A term is written after the log, so its sync covers that too. */
inline enter_term(host, new_term) {
  hosts[host].term = new_term;
  hosts[host].unsynced_count = 0;
  hosts[host].unsynced_terms = 0;
  if
  :: hosts[host].vote_term < hosts[host].term -> discard_votes(host)
  :: else
  fi;
  printf("host %d is in term %d with %d entries\n", host, hosts[host].term, hosts[host].length);
  step_down(host)
}

inline truncate_log(host, new_length) {
  hosts[host].length = new_length;
  for (offset : hosts[host].length .. MAX_LENGTH - 1) {
    hosts[host].ids[offset] = 0;
    hosts[host].boots[offset] = 0;
    hosts[host].is_cold[offset] = false
  }
  skip
}

inline copy_log(source, target) {
#ifndef VOTE_OUTLASTS_LOG
  if
  :: get_rank(source) != get_rank(target) -> discard_votes(target)
  :: else
  fi;
#endif
  hosts[target].length = hosts[source].length;
  for (offset : 0 .. MAX_LENGTH - 1) {
    hosts[target].ids[offset] = hosts[source].ids[offset];
    hosts[target].boots[offset] = hosts[source].boots[offset];
    hosts[target].is_cold[offset] = hosts[source].is_cold[offset]
  }
}

inline admit_voter(host) {
  printf("host %d is a voter\n", host);
  voters = voters | bit(host);
  lost_disks = lost_disks & ~bit(host)
}

inline append_entry(named_boots, by_cold_start) {
  discard_votes(self);
  hosts[self].ids[hosts[self].length] = create_id(self);
  hosts[self].boots[hosts[self].length] = named_boots;
  hosts[self].is_cold[hosts[self].length] = by_cold_start;
  hosts[self].acknowledgers[hosts[self].length] = IS_OPEN;
#ifdef COUNT_UNSYNCED_ENTRY
  hosts[self].acknowledgers[hosts[self].length] = IS_OPEN | bit(self);
#endif
  hosts[self].unsynced_count++;
  hosts[self].length++
}

inline take_office() {
  printf("host %d coordinates term %d\n", self, hosts[self].term);
  step_down(self);
  discard_votes(self);
  hosts[self].role = COORDINATOR;
  for (offset : 0 .. MAX_LENGTH - 1) {
    assert(hosts[self].term < committed_term || offset >= committed_length ||
           hosts[self].ids[offset] == committed_ids[offset])
  }
}

inline acknowledge_entries(host) {
  for (offset : 0 .. MAX_LENGTH - 1) {
    if
    :: hosts[self].acknowledgers[offset] != 0 ->
       hosts[self].acknowledgers[offset] = hosts[self].acknowledgers[offset] | (voters & bit(host));
       if
       :: count(hosts[self].acknowledgers[offset]) >= QUORUM ->
          quorum_positions[hosts[self].term] = quorum_positions[hosts[self].term] | bit(offset)
       :: else
       fi
    :: else
    fi
  }
  skip
}

/* The coordinator sends entries before it has synced them, and may commit without its own disk. */
inline sync_own_log() {
  hosts[self].unsynced_terms = 0;
  hosts[self].unsynced_count = 0;
  for (offset : 0 .. MAX_LENGTH - 1) {
    if
    :: hosts[self].role == COORDINATOR && hosts[self].is_cold[offset] &&
       hosts[self].ids[offset] == create_id(self) -> admit_voter(self)
    :: else
    fi
  }
  acknowledge_entries(self)
}

inline replicate_log() {
  printf("host %d copies %d entries to host %d\n", self, hosts[self].length, peer);
  enter_term(peer, hosts[self].term);
  copy_log(self, peer);
  for (offset : 0 .. MAX_LENGTH - 1) {
    if
#ifdef ADMIT_BEFORE_COMMIT
    :: has(hosts[self].boots[offset], peer) ->
#else
    :: has(hosts[self].boots[offset], peer) &&
       (hosts[self].is_cold[offset] || offset < hosts[self].commit_length) ->
#endif
       admit_voter(peer)
    :: else
    fi
  }
  acknowledge_entries(peer)
}

inline record_commit(position) {
  printf("host %d commits %d entries\n", self, position + 1);
  for (offset : 0 .. position) {
    assert(offset >= committed_length || committed_ids[offset] == hosts[self].ids[offset]);
    committed_ids[offset] = hosts[self].ids[offset]
  }
  if
  :: position >= committed_length -> committed_length = position + 1; committed_term = hosts[self].term
  :: else
  fi
}

inline commit_through(position) {
  hosts[self].commit_length = position + 1;
  for (offset : 0 .. position) { hosts[self].acknowledgers[offset] = 0 }
  record_commit(position)
}

/* Holds for each position from the term's first entry through the follower's match index. */
#ifdef PEER_COMMIT_WITHOUT_MATCH
#define is_matched(position) true
#else
#define is_matched(position) (hosts[self].ids[position] / 8 == hosts[self].term)
#endif

#ifdef PEER_ACK_FROM_LATER_TERM
#define has_peer_quorum(position) has(quorum_positions[MAX_TERM], position)
#else
#define has_peer_quorum(position) has(quorum_positions[hosts[self].term], position)
#endif

inline restart_host() {
  printf("host %d restarts\n", self);
  restart_count++;
  discard_votes(self);
  hosts[self].term = hosts[self].term - hosts[self].unsynced_terms;
  hosts[self].unsynced_terms = 0;
  truncate_log(self, hosts[self].length - hosts[self].unsynced_count);
  hosts[self].unsynced_count = 0;
  step_down(self);
#ifndef NO_BOOT_ID_RULE
  voters = voters & ~bit(self);
#endif
  for (other : 0 .. HOST_COUNT - 1) {
    hosts[other].invited_boots = hosts[other].invited_boots & ~bit(self);
#ifndef ADMIT_ON_OLD_BOOT_ID
    for (offset : 0 .. MAX_LENGTH - 1) {
      hosts[other].boots[offset] = hosts[other].boots[offset] & ~bit(self)
    }
#endif
  }
  skip
}

/* Also leaves the ordinary quorums, so that the old term cannot commit without the new log. */
inline promise_term(host) {
  printf("host %d promises term %d to host %d\n", host, hosts[self].term, self);
  voters = voters & ~bit(host);
  hosts[self].supporters = hosts[self].supporters | bit(host);
#ifdef COLD_START_ACCEPTS_ANY_BOOT
  hosts[self].invited_boots = hosts[self].invited_boots | bit(host);
#endif
}

#ifdef HANDOVER_WITHOUT_LOG_CHECK
#define is_covered (get_rank(self) >= get_rank(peer) || hosts[peer].role == COORDINATOR)
#else
#define is_covered (get_rank(self) >= get_rank(peer))
#endif

#define may_vote(new_term) (has(voters, peer) && has(voters, self) && is_covered && \
  new_term > hosts[peer].term && new_term >= hosts[self].term && new_term >= hosts[self].vote_term)

/* The vote of peer for self, who may be the same host. */
inline cast_vote(new_term) {
  printf("host %d votes for host %d in term %d\n", peer, self, new_term);
#ifndef VOTE_WITHOUT_TERM
  enter_term(peer, new_term);
#endif
  hosts[self].votes = (hosts[self].vote_term == new_term -> hosts[self].votes : 0) | bit(peer);
  hosts[self].vote_term = new_term
}

inline step_alone() {
  if
  :: d_step {
       has(voters, self) && count(hosts[self].votes) >= QUORUM && hosts[self].length < MAX_LENGTH;
       hosts[self].unsynced_terms = hosts[self].unsynced_terms + hosts[self].vote_term - hosts[self].term;
       hosts[self].term = hosts[self].vote_term;
       take_office();
       append_entry(ALL_HOSTS & ~voters, false)
     }
  :: d_step {
       hosts[self].role == COORDINATOR && hosts[self].length < MAX_LENGTH;
       append_entry(ALL_HOSTS & ~voters, false)
     }
  :: d_step {
       !has(voters, self) && hosts[self].term < MAX_TERM;
       enter_term(self, hosts[self].term + 1);
       hosts[self].role = COLD_CANDIDATE;
       hosts[self].invited_boots = ALL_HOSTS;
       promise_term(self)
     }
  :: d_step {
       hosts[self].role == COLD_CANDIDATE && count(hosts[self].supporters) >= COLD_START_MIN && hosts[self].length < MAX_LENGTH;
       other = hosts[self].invited_boots & hosts[self].supporters;
       take_office();
       append_entry(other, true)
     }
  :: d_step { hosts[self].unsynced_count > 0; sync_own_log() }
  :: d_step { restart_count < MAX_RESTARTS; restart_host() }
  :: restart_count < MAX_RESTARTS && count(lost_disks | bit(self)) <= MAX_LOST_DISKS ->
     d_step { restart_host(); lost_disks = lost_disks | bit(self) };
     printf("host %d has lost its disk\n", self);
     do
     :: d_step { hosts[self].length > 0; truncate_log(self, hosts[self].length - 1) }
     :: hosts[self].term > get_last_term(self) -> hosts[self].term--
     :: break
     od
  :: else
  fi
}

/* A host promises only a term above its own, and only a candidate whose log is no older. */
#define may_support (hosts[self].term > hosts[peer].term && get_rank(self) >= get_rank(peer))

#ifdef COLD_START_ACCEPTS_ANY_BOOT
#define is_invited true
#else
#define is_invited has(hosts[self].invited_boots, peer)
#endif

#ifdef COLD_START_SKIPS_INTACT_DISK
#define has_other_log !has(voters, peer)
#else
#define has_other_log has(lost_disks, peer)
#endif

inline step_with_peer() {
  if
#ifdef HANDOVER_WITHOUT_VOTE
  :: d_step {
       hosts[peer].role == COORDINATOR && hosts[self].vote_term > hosts[peer].term &&
       get_rank(self) == get_rank(peer);
       hosts[self].votes = ALL_HOSTS
     }
#endif
  :: d_step {
       hosts[self].role == COLD_CANDIDATE && has_other_log && !has(hosts[self].supporters, peer) &&
       count(hosts[self].supporters & ~hosts[self].invited_boots) < MAX_LOST_DISKS;
       hosts[self].supporters = hosts[self].supporters | bit(peer);
       hosts[self].invited_boots = hosts[self].invited_boots & ~bit(peer)
     }
  :: d_step {
       hosts[self].role == COLD_CANDIDATE && is_invited && may_support;
#ifdef COLD_START_WITHOUT_PROMISE
       hosts[self].supporters = hosts[self].supporters | bit(peer)
#else
       enter_term(peer, hosts[self].term);
       promise_term(peer)
#endif
     }
  :: d_step { hosts[self].role == COORDINATOR && hosts[self].term >= hosts[peer].term; replicate_log() }
  :: d_step {
       hosts[self].term > hosts[peer].term;
       enter_term(peer, hosts[self].term)
     }
  :: else
  fi
}

active proctype cell() {
  do
  :: atomic {
       select (self : 0 .. HOST_COUNT - 1);
       if
       :: step_alone()
       :: select (peer : 0 .. HOST_COUNT - 1);
          select (next_term : 1 .. MAX_TERM);
          if
          :: d_step { may_vote(next_term); cast_vote(next_term) }
          :: else
          fi
       :: select (peer : 0 .. HOST_COUNT - 1);
          if
          :: peer != self -> step_with_peer()
          :: else
          fi
       :: select (peer : 0 .. MAX_LENGTH - 1);
          if
          :: d_step { count(hosts[self].acknowledgers[peer]) >= QUORUM; commit_through(peer) }
          :: d_step {
               hosts[self].role == FOLLOWER && peer < hosts[self].length && is_matched(peer) &&
               has_peer_quorum(peer);
               record_commit(peer)
             }
          :: else
          fi
       fi;
       self = 0;
       next_term = 0;
       peer = 0
     }
  od
}
