/*
 * The detection of a majority loss in src/protocol/raft, when any number of disks can be emptied
 * and no other group has evidence. The model checks that no leader serves with a log that lacks a
 * served commit, and that no replica detects a loss unless a majority was damaged at one time.
 *
 * A log is a bit set with one bit for each served commit, in the order of time, and the term of its
 * last entry, which is 0 if it is empty. Elections, appends and recovery queries are atomic, every
 * write is durable at once, and any replica can be paused for any time.
 */

#ifndef N
#define N 3
#endif
#ifndef MAX_TERM
#define MAX_TERM 4
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 4 /* At most 5. */
#endif
#ifndef MAX_COMMITS
#define MAX_COMMITS 3
#endif
#ifndef RESTARTING
#define RESTARTING 31 /* The bit set of the replicas that can restart. */
#endif
#ifndef CAMPAIGNING
#define CAMPAIGNING 31
#endif

/* model/run sets DROPPED to one of these to show that the clause is necessary. */
#define NO_CLAUSE 0
#define DETECTION 1
#define DURABLE_FLAG 2 /* Without it, a log is incomplete after a restart only if it is empty. */
#define DURABLE_COUNT 3
#define COMPLETE_MAJORITY 4 /* Without it, three answers of four always suffice. */
#define EVERY_QUERY 5 /* Without it, only the first query of a process detects a loss. */
#define CLEARED_FLAG 6
#ifndef DROPPED
#define DROPPED NO_CLAUSE
#endif
#define has_clause(clause) (DROPPED != clause)
#define ALL ((1 << N) - 1)
#define MAJORITY (N / 2 + 1)

typedef Replica {
  unsigned term : 3 = 1;
  unsigned log_term : 3 = 1;
  unsigned is_leader : 1;
  unsigned is_recovering : 1;
  unsigned log : 3;
  unsigned is_incomplete : 1;
  unsigned has_detected : 1; /* With the current incarnations. */
  unsigned detected_count : 4;
  unsigned resolved_count : 4;
  byte floor
}

Replica replica[N];
byte restart_count, commit_count, committed;
byte damaged; /* The replicas that were emptied and have not caught up since. */
bit has_damaged_majority;
byte members; /* A choice within one atomic step; 0 between steps. */
hidden byte i, is_possible, complete_count, member_count, has_lost_commit, has_false_loss;

#define SELF (_pid - 1)
#define self replica[SELF]
#define member replica[i]
#define max(x, y) ((x) > (y) -> (x) : (y))
#define count_bits(x) (((x) & 1) + ((x) >> 1 & 1) + ((x) >> 2 & 1) + ((x) >> 3 & 1) + ((x) >> 4 & 1))
#define is_member(index) (members >> (index) & 1)
#define get_position(r) (8 * r.log_term + count_bits(r.log))
#define check_property(condition, violation) violation = !(condition); assert(!violation)
#define for_members(action) for (i : 0 .. N - 1) { if :: is_member(i) -> action :: else fi }
/* Sets is_possible if all `members` satisfy `condition`. */
#define check_members(condition) \
  is_possible = true; for_members(is_possible = is_possible && (condition))

/* Replica::handle_frame. */
inline merge_counts(to, from) {
  to.is_leader = to.is_leader && from.detected_count <= to.detected_count;
  to.detected_count = max(to.detected_count, from.detected_count);
  to.resolved_count = max(to.resolved_count, from.resolved_count)
}

/* A request to each member, and its reply. */
inline exchange_counts() {
  for_members(merge_counts(member, self));
  for_members(merge_counts(self, member))
}

inline restart_replica() {
  restart_count++; self.is_leader = false; self.is_recovering = true;
  self.is_incomplete = (has_clause(DURABLE_FLAG) -> self.is_incomplete : self.log_term == 0);
  if :: !has_clause(DURABLE_COUNT) -> self.detected_count = 0; self.resolved_count = 0 :: else fi;
  for (i : 0 .. N - 1) { member.has_detected = false }
  self.floor = 0
}

inline empty_disk() {
  self.term = 0; self.log_term = 0; self.log = 0; self.is_incomplete = true;
  self.detected_count = 0; self.resolved_count = 0;
  damaged = damaged | 1 << SELF;
  has_damaged_majority = has_damaged_majority || count_bits(damaged) >= MAJORITY
}

/* Recovery::advance_state. */
inline check_floor(index) {
  if
  :: get_position(replica[index]) >= replica[index].floor ->
    replica[index].floor = 0; damaged = damaged & ~(1 << index);
    replica[index].is_incomplete = replica[index].is_incomplete && !has_clause(CLEARED_FLAG)
  :: else
  fi
}

/* Recovery::handle_answer. Without any log, only `init` could create a leader. */
inline query_peers() {
  complete_count = !self.is_incomplete; member_count = count_bits(members); is_possible = self.term > 0;
  for_members(complete_count = complete_count + !member.is_incomplete;
              is_possible = is_possible || member.term > 0);
  if
  :: is_possible &&
     (complete_count >= MAJORITY || member_count == N - 1 || !has_clause(COMPLETE_MAJORITY)) ->
    exchange_counts();
    if
    :: has_clause(DETECTION) && 1 + member_count - complete_count >= MAJORITY &&
       !self.has_detected && (self.is_recovering || has_clause(EVERY_QUERY)) ->
      self.detected_count++; self.has_detected = true;
      check_property(has_damaged_majority, has_false_loss)
    :: else
    fi;
    self.floor = 0;
    for_members(self.term = (self.is_recovering -> max(self.term, member.term) : self.term);
                self.floor = max(self.floor, get_position(member)));
    self.is_recovering = false;
    check_floor(SELF)
  :: else
  fi
}

inline elect_replica() {
  check_members(!member.is_recovering && member.term <= self.term &&
                get_position(self) >= max(get_position(member), member.floor));
  if
  :: is_possible ->
    self.term++; self.log_term = self.term;
    for_members(member.is_leader = false; member.term = self.term);
    exchange_counts();
    self.is_leader = true
  :: else
  fi
}

#define accepts_append (!member.is_recovering && member.term <= self.term && \
                        !(member.is_leader && member.term == self.term))

inline send_log() {
  for_members(member.is_leader = false; member.term = self.term; member.log = self.log;
              member.log_term = self.log_term; check_floor(i));
  exchange_counts()
}

/* After a loss the leader stops the sales, and nothing depends on their commits any more. */
inline commit_entry() {
  check_members(accepts_append);
  if :: is_possible -> send_log() :: else fi;
  if
  :: is_possible && self.is_leader && self.detected_count > self.resolved_count ->
    committed = self.log; self.resolved_count = self.detected_count
  :: else ->
    if
    :: is_possible && self.is_leader ->
      check_property(self.log == committed, has_lost_commit);
      committed = committed | 1 << commit_count; commit_count++;
      self.log = committed; send_log()
    :: else
    fi
  fi
}

/* One follower with an empty log gets only the first entry. */
inline start_catch_up() {
  check_members(accepts_append && member.log_term == 0);
  if
  :: is_possible -> for_members(member.term = self.term; member.log_term = 1; check_floor(i));
    exchange_counts()
  :: else
  fi
}

/* Chooses `count` of the peers as a bit set that is rotated by the own index. */
inline choose_members(count) {
  if
  :: count == 1 -> if :: members = 2 :: members = 4 :: N == 5 -> members = 8 :: N == 5 -> members = 16 fi
  :: count == N - 1 -> members = ALL - 1
  :: count == 2 && N == 5 ->
    if :: members = 6 :: members = 10 :: members = 12 :: members = 18 :: members = 20 :: members = 24 fi
  :: count == 3 -> if :: members = 14 :: members = 22 :: members = 26 :: members = 28 fi
  fi
}
#define with_members(count, step) \
  choose_members(count); \
  d_step { members = (members << SELF | members >> (N - SELF)) & ALL; step; members = 0 }
#define can_restart (restart_count < MAX_RESTARTS && (RESTARTING >> SELF & 1))

proctype run_replica() {
end:
  do
  :: atomic {
       commit_count < MAX_COMMITS ->
       if
       :: d_step { can_restart && N == 3 -> restart_replica() }
       :: d_step { can_restart -> empty_disk(); restart_replica() }
       :: self.is_recovering || self.floor > 0 -> with_members(MAJORITY, query_peers())
       :: N == 5 && (self.is_recovering || self.floor > 0) -> with_members(4, query_peers())
       :: !self.is_recovering && self.term < MAX_TERM && self.log_term > 0 &&
          get_position(self) >= self.floor && (CAMPAIGNING >> SELF & 1) ->
          with_members(N / 2, elect_replica())
       :: self.is_leader -> with_members(N / 2, commit_entry())
       :: self.is_leader && N == 3 -> with_members(1, start_catch_up())
       :: else
       fi
     }
  od
}

init {
  atomic { replica[0].is_leader = true; do :: _nr_pr <= N -> run run_replica() :: else -> break od }
}
