/*
 * What a leader of src/protocol/raft may assume when any number of disks can be old. Raft alone is
 * then unsafe, so a leader serves only once it has verified its log: by a comparison with the other
 * groups, or because its voters all have its predecessor's verification. The model checks that no
 * leader serves with a log that lacks a served commit, and that none needs a comparison unless a
 * replica has restarted.
 *
 * A log is a bit set with one bit for each served commit, in the order of time, and the term of its
 * last entry. Elections, appends and recoveries are atomic, and any replica can be paused for any
 * time.
 */

#ifndef N
#define N 3
#endif
#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#ifndef MAX_ELECTIONS
#define MAX_ELECTIONS 3 /* Replica 0 has won one before the first state, in term 1. */
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 2
#endif
#ifndef MAX_COMMITS
#define MAX_COMMITS 2
#endif
#ifndef HAS_BACKUP
#define HAS_BACKUP 0 /* 0: an old disk is that of the first state. 1: of any one state. */
#endif
#ifndef MAX_UPDATES
#define MAX_UPDATES 99 /* Of one follower alone; 99 is unlimited. */
#endif
#ifndef RESTARTING
#define RESTARTING 31 /* The bit set of the replicas that can restart. */
#endif
#ifndef CAMPAIGNING
#define CAMPAIGNING 31
#endif

/* model/run sets DROPPED to one of these to show that the clause is necessary. */
#define NO_CLAUSE 0
#define RESIGNATION 1
#define TWO_SUFFICE 2 /* Without it, a leader resigns only when all its followers have restarted. */
#define VERIFIED_VOTERS 3 /* Without it, the candidate's own verification suffices. */
#define SAME_VERIFICATION 4
#define SAME_INCARNATIONS 5
#define WHOLE_LOG 6
#define INHERITANCE 7 /* Without it, a verified winner draws a new id. */
#ifndef DROPPED
#define DROPPED NO_CLAUSE
#endif
#define has_clause(clause) (DROPPED != clause)
#define ALL ((1 << N) - 1)

typedef Replica {
  unsigned term : 3 = 1;
  unsigned log_term : 3 = 1;
  unsigned is_leader : 1;
  unsigned is_recovering : 1;
  unsigned log : 3;
  unsigned known : 5 = ALL; /* The ids whose running process is the highest that it has seen. */
  unsigned verification : 3 = 1;
  unsigned restarted : 5; /* On a leader: the followers that have not replied since their restart. */
  byte floor
}

typedef Disk {
  unsigned term : 3 = 1;
  unsigned log_term : 3 = 1;
  unsigned log : 3
}

Replica replica[N];
Disk backup[N];
bit has_backup;
byte restart_count, commit_count, election_count, verification_count, update_count, committed;
byte members; /* A choice within one atomic step; 0 between steps. */
hidden byte i, is_possible, is_verified, has_lost_commit, has_needless_comparison;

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
#define accepts_append (!member.is_recovering && member.term <= self.term && \
                        !(member.is_leader && member.term == self.term))

inline copy_disk(to, from) { to.term = from.term; to.log = from.log; to.log_term = from.log_term }

inline step_down(index) { replica[index].is_leader = false; replica[index].restarted = 0 }

/* Replica::set_log_verified. Its random id differs from all others. */
inline verify_log() { verification_count++; self.verification = 1 + verification_count }

inline restart_replica() {
  restart_count++; step_down(SELF); self.is_recovering = true; self.floor = 0; self.verification = 0;
  for (i : 0 .. N - 1) { member.known = member.known & ~(1 << SELF) }
  self.known = self.known | 1 << SELF
}

/* Replica::merge_incarnations. */
inline merge_incarnations(index, ids) {
  replica[index].restarted =
    replica[index].restarted | (replica[index].is_leader -> (ids) & ~replica[index].known : 0);
  replica[index].known = replica[index].known | (ids);
  if
  :: has_clause(RESIGNATION) &&
     count_bits(replica[index].restarted) >= (has_clause(TWO_SUFFICE) -> 2 : N - 1) ->
    step_down(index)
  :: else
  fi
}

/* A request to each member, and its reply. */
inline exchange_incarnations() {
  for_members(merge_incarnations(i, self.known));
  for_members(merge_incarnations(SELF, member.known))
}

/* The answers agree, so the querier and all members have the same incarnations. */
inline recover_replica() {
  self.is_recovering = false;
  exchange_incarnations(); exchange_incarnations();
  for_members(self.term = max(self.term, member.term);
              self.floor = max(self.floor, get_position(member)));
  self.floor = (get_position(self) >= self.floor -> 0 : self.floor)
}

inline elect_replica() {
  check_members(!member.is_recovering && member.term <= self.term &&
                get_position(self) >= max(get_position(member), member.floor));
  if
  :: is_possible ->
    is_verified = self.verification != 0;
    for_members(is_verified = is_verified &&
                  (member.verification == self.verification || !has_clause(VERIFIED_VOTERS) ||
                   (member.verification != 0 && !has_clause(SAME_VERIFICATION))));
    election_count++; step_down(SELF); self.term++; self.log_term = self.term;
    for_members(step_down(i); member.term = self.term);
    exchange_incarnations();
    self.is_leader = true;
    check_property(is_verified || restart_count > 0, has_needless_comparison);
    self.verification = (is_verified -> self.verification : 0);
    if :: is_verified && !has_clause(INHERITANCE) -> verify_log() :: else fi
  :: else
  fi
}

/* Follower::handle_append. A follower that has the leader's whole log takes its verification. */
inline send_log() {
  for_members(
    step_down(i); member.term = self.term; member.log = self.log; member.log_term = self.log_term;
    member.floor = (get_position(member) >= member.floor -> 0 : member.floor);
    member.verification =
      (member.verification == self.verification || (member.known & ~self.known) == 0 ||
       !has_clause(SAME_INCARNATIONS) -> self.verification : 0));
  exchange_incarnations();
  self.restarted = self.restarted & ~members
}

/* The leader commits its log, compares it if it is unverified, and otherwise serves one more commit. */
inline commit_entry() {
  check_members(accepts_append);
  if
  :: is_possible -> send_log()
  :: else
  fi;
  if
  :: is_possible && self.is_leader && self.verification == 0 ->
    /* A comparison that detects a lost commit stops the sales, which ends the run. */
    commit_count = (self.log == committed -> commit_count : MAX_COMMITS);
    verify_log()
  :: is_possible && self.is_leader && self.verification != 0 ->
    check_property(self.log == committed, has_lost_commit);
    committed = committed | 1 << commit_count; commit_count++;
    self.log = committed; send_log()
  :: else
  fi
}

/* One follower gets the log, which in a group of five is no quorum, or only a heartbeat. */
inline update_follower(has_entries) {
  check_members(accepts_append);
  update_count = update_count + (is_possible && MAX_UPDATES < 99);
  if
  :: is_possible && has_entries -> send_log()
  :: is_possible && !has_entries ->
    for_members(step_down(i); member.term = self.term;
                member.verification = (member.verification == self.verification ||
                                       !has_clause(WHOLE_LOG) -> self.verification : 0));
    exchange_incarnations();
    self.restarted = self.restarted & ~members
  :: else
  fi
}

/* Chooses `count` of the peers, 1 to 3, as a bit set that is rotated by the own index. */
inline choose_members(count) {
  if
  :: count == 1 -> if :: members = 2 :: members = 4 :: N == 5 -> members = 8 :: N == 5 -> members = 16 fi
  :: count == 2 && N == 3 -> members = 6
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
       :: d_step { can_restart -> copy_disk(self, backup[SELF]); self.known = 0; restart_replica() }
       :: d_step { HAS_BACKUP && !has_backup && SELF == 0 ->
            for (i : 0 .. N - 1) { copy_disk(backup[i], member) }
            has_backup = true }
       :: self.is_recovering -> with_members(N / 2 + 1, recover_replica())
       :: !self.is_recovering && self.term < MAX_TERM && election_count < MAX_ELECTIONS &&
          get_position(self) >= self.floor && (CAMPAIGNING >> SELF & 1) ->
          with_members(N / 2, elect_replica())
       :: self.is_leader -> with_members(N / 2, commit_entry())
       :: self.is_leader && update_count < MAX_UPDATES -> with_members(1, update_follower(true))
       :: self.is_leader && update_count < MAX_UPDATES -> with_members(1, update_follower(false))
       :: else
       fi
     }
  od
}

init {
  atomic { replica[0].is_leader = true; do :: _nr_pr <= N -> run run_replica() :: else -> break od }
}
