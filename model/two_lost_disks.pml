/*
 * What a leader of src/protocol/raft may assume when any number of disks can be old. Raft alone is
 * then unsafe, so a leader compares its state with the other groups' before it serves. The model
 * checks that no leader commits on a log that lacks a commit, unless that comparison comes first.
 *
 * A log is a bit set with one bit for each commit, in the order of time. Elections, appends and
 * recoveries are atomic, and any replica can be paused for any time.
 */

#ifndef N
#define N 3
#endif
#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 3
#endif
#ifndef MAX_COMMITS
#define MAX_COMMITS 3
#endif

/* model/run sets DROPPED to one of these to show that the clause is necessary. */
#define NO_CLAUSE 0
#define RESIGNATION 1
#define TWO_SUFFICE 2 /* Without it, a leader resigns only when all its followers have restarted. */
#ifndef DROPPED
#define DROPPED NO_CLAUSE
#endif
#define has_clause(clause) (DROPPED != clause)

typedef Disk {
  byte term;
  byte log;
  byte log_term
}

typedef Replica {
  Disk disk;
  bit is_leader;
  bit is_recovering;
  byte floor;
  byte restarted /* On a leader: the followers that have not replied since their restart. */
}

Replica replica[N];
Disk backup[N];
byte unnoticed[N]; /* The restarts that each leader has not learned of. */
byte restart_count, commit_count, committed;
bit has_backup;
byte members; /* A choice within one atomic step; 0 between steps. */
hidden byte i, is_possible, has_lost_commit;

#define self replica[_pid]
#define max(x, y) ((x) > (y) -> (x) : (y))
#define count_bits(x) (((x) & 1) + ((x) >> 1 & 1) + ((x) >> 2 & 1) + ((x) >> 3 & 1) + ((x) >> 4 & 1))
#define is_member(index) (members >> (index) & 1)
#define get_position(r) (8 * r.disk.log_term + count_bits(r.disk.log))
#define check_property(condition, violation) violation = !(condition); assert(!violation)
#define for_members(action) for (i : 0 .. N - 1) { if :: is_member(i) -> action :: else fi }
/* Sets is_possible if `members` has `count` peers that all satisfy `condition`. */
#define check_members(count, condition) \
  is_possible = !is_member(_pid) && count_bits(members) == (count); \
  for_members(is_possible = is_possible && (condition))

inline copy_disk(to, from) {
  to.term = from.term; to.log = from.log; to.log_term = from.log_term
}

inline restart_replica() {
  restart_count++; self.is_leader = false; self.is_recovering = true; self.restarted = 0;
  self.floor = 0;
  for (i : 0 .. N - 1) { unnoticed[i] = unnoticed[i] | replica[i].is_leader << _pid }
  unnoticed[_pid] = 0
}

inline step_down(index) {
  replica[index].is_leader = false; replica[index].restarted = 0; unnoticed[index] = 0
}

/* Replica::merge_incarnations. */
inline notice_restarts(index, senders) {
  replica[index].restarted = replica[index].restarted | unnoticed[index] & (senders);
  unnoticed[index] = unnoticed[index] & ~(senders);
  if
  :: has_clause(RESIGNATION) &&
     count_bits(replica[index].restarted) >= (has_clause(TWO_SUFFICE) -> 2 : N - 1) ->
    step_down(index)
  :: else
  fi
}

/* The answers agree, so each member knows the incarnations of the querier and the other members. */
inline recover_replica() {
  check_members(N / 2 + 1, true);
  if
  :: is_possible ->
    self.is_recovering = false;
    for_members(self.disk.term = max(self.disk.term, replica[i].disk.term);
                self.floor = max(self.floor, get_position(replica[i]));
                notice_restarts(i, members | 1 << _pid))
  :: else
  fi
}

inline elect_replica() {
  check_members(N / 2, !replica[i].is_recovering && replica[i].disk.term <= self.disk.term &&
                       get_position(self) >= max(get_position(replica[i]), replica[i].floor));
  if
  :: is_possible ->
    step_down(_pid); self.is_leader = true; self.disk.term++;
    for_members(step_down(i); replica[i].disk.term = self.disk.term);
    /* The comparison detects a lost commit and stops the sales, which ends the run. */
    commit_count = (self.disk.log == committed -> commit_count : MAX_COMMITS)
  :: else
  fi
}

inline commit_entry() {
  check_members(N / 2, !replica[i].is_recovering && replica[i].disk.term <= self.disk.term);
  if
  :: is_possible -> notice_restarts(_pid, members)
  :: else
  fi;
  if
  :: is_possible && self.is_leader ->
    check_property(self.disk.log == committed, has_lost_commit);
    self.restarted = self.restarted & ~members;
    committed = committed | 1 << commit_count; commit_count++;
    self.disk.log = committed; self.disk.log_term = self.disk.term;
    for_members(step_down(i); copy_disk(replica[i].disk, self.disk))
  :: else
  fi
}

/* One follower answers a heartbeat, which in a group of five is no quorum. */
inline receive_reply() {
  check_members(1, !replica[i].is_recovering && replica[i].disk.term == self.disk.term);
  if
  :: is_possible -> notice_restarts(_pid, members); self.restarted = self.restarted & ~members
  :: else
  fi
}

#define with_members(step) select (members : 1 .. (1 << N) - 1); skip; d_step { step; members = 0 }

active [N] proctype run_replica() {
end:
  do
  :: atomic {
       commit_count < MAX_COMMITS ->
       if
       :: d_step { restart_count < MAX_RESTARTS -> restart_replica() }
       :: d_step { restart_count < MAX_RESTARTS -> copy_disk(self.disk, backup[_pid]); restart_replica() }
       :: d_step { !has_backup && _pid == 0 ->
            for (i : 0 .. N - 1) { copy_disk(backup[i], replica[i].disk) }
            has_backup = true }
       :: self.is_recovering -> with_members(recover_replica())
       /* By symmetry, replica 0 wins the first election. */
       :: !self.is_recovering && self.disk.term < MAX_TERM && get_position(self) >= self.floor &&
          (_pid == 0 || committed != 0) -> with_members(elect_replica())
       :: self.is_leader -> with_members(commit_entry())
       :: self.is_leader && self.restarted != 0 -> with_members(receive_reply())
       :: else
       fi
     }
  od
}
