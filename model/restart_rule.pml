/*
 * Elections, replication, snapshots, group creation and the restart rule of src/protocol/raft, for one group
 * of three. model/run sets the bounds; journal/restart-rule-model.md lists the abstractions.
 *
 * A log is a bit set. Bit 0 is the entry that `init` creates, in term 1. Term t >= 2 owns bits
 * 2t-3 (the leader's empty entry) and 2t-2 (a command). While no term has two leaders, which is
 * asserted, a log's highest bit identifies it, so integer order is the order of log positions.
 *
 * A message is delivered at once, never, or after any delay. At most SLOT_COUNT messages, of the
 * DELAYED_KINDS, are delayed at the same time. Delayed messages survive restarts of both ends.
 */

#ifndef MAX_TERM
#define MAX_TERM 3 /* At most 4. */
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 2
#endif
#ifndef MAX_DISK_LOSSES
#define MAX_DISK_LOSSES 1 /* The restarts that find an old or empty disk. */
#endif
#ifndef MAX_COMMANDS
#define MAX_COMMANDS 0
#endif
#ifndef MAX_COMPACTIONS
#define MAX_COMPACTIONS 0
#endif
#ifndef SLOT_COUNT
#define SLOT_COUNT 1 /* 1 or 2. */
#endif
#ifndef DELAYED_KINDS
#define DELAYED_KINDS 0 /* A sum of ANSWERS, VOTES and APPENDS. */
#endif
#ifndef MAX_UNSYNCED
#define MAX_UNSYNCED 3 /* The replicas that have unsynced writes at the same time. */
#endif
#ifndef IS_CREATED
#define IS_CREATED 1 /* 0: starts with three empty disks, before `init`. */
#endif

/* model/run sets DROPPED to one of these to show that the clause is necessary. */
#define NO_CLAUSE 0
#define BOTH_ANSWERS 1
#define FRESH_NONCE 2
#define UNSYNCED_ANSWERS 3
#define RECOVERED_TERM 4
#define SPENT_VOTE 5
#define VOTE_FLOOR 6
#define CAMPAIGN_FLOOR 7
#define BEHIND_BOTH 8
#define MIDDLE_VOTES 9
#define REPEATED_QUERY 10
#define DURABLE_FLOOR 11
#define DURABLE_TERM 12
#define ELECTION_ID 13
#define LEADER_SYNC 14
#define ONE_LOSS_AT_A_TIME 15
#define COMMITTED_SNAPSHOT 16
#ifndef DROPPED
#define DROPPED NO_CLAUSE
#endif
#define has_clause(clause) (DROPPED != clause)

#define RECOVERING 0
#define FOLLOWER 1
#define CANDIDATE 2
#define LEADER 3
#define NOBODY 3

#define FREE 0
#define ANSWER 1
#define VOTE_REQUEST 2
#define VOTE_GRANT 3
#define APPEND 4
#define SNAPSHOT 5
#define ANSWERS (1 << ANSWER)
#define VOTES ((1 << VOTE_REQUEST) + (1 << VOTE_GRANT))
#define APPENDS ((1 << APPEND) + (1 << SNAPSHOT))

typedef Replica {
  unsigned role : 2 = IS_CREATED; /* RECOVERING or FOLLOWER. */
  unsigned voted_for : 2 = NOBODY;
  unsigned term : 3 = IS_CREATED;
  unsigned is_ready : 1 = IS_CREATED;
  unsigned log : 7 = IS_CREATED;
  unsigned is_hard_state_dirty : 1;
  unsigned base : 7; /* The prefix of the log that is in the snapshot. */
  unsigned is_damaged : 1; /* Unknown to the replica: lost its disk and has not been ready since. */
  /* The stored vote is not modelled, because every restart spends the vote. */
  unsigned disk_log : 7 = IS_CREATED;
  unsigned disk_base : 7;
  unsigned disk_term : 3 = IS_CREATED;
  unsigned match : 7; /* On a leader: the best acknowledged prefix. */
  unsigned floor : 7;
  unsigned lowest_floor : 7;
  unsigned lower_answer : 7
}

typedef Message {
  unsigned kind : 3;
  unsigned from : 2;
  unsigned to : 2;
  unsigned term : 3;
  unsigned log : 7;
  unsigned is_stale : 1 /* A vote request from an earlier process. */
}

Replica replica[3];
Message slot[2];
byte restart_count, disk_loss_count, command_count, compaction_count;

/* History, read only by assertions and to choose old disks. */
byte leader_log[MAX_TERM + 1]; /* The longest log of each term's leader, or 0. */
byte committed;

/* Choices within one atomic step; 0 between steps. */
byte bit_count, s;
/* Scratch values within one d_step. */
hidden byte i, best, position, message_kind;

/* One process runs for each ordered pair of replicas (A, B). C is the third replica. */
#define A (_pid / 2)
#define B ((_pid + 3) / 2 % 3)
#define C (2 - _pid % 3)
#define a replica[A]
#define b replica[B]
#define c replica[C]
#define runs_local_steps (_pid % 2 == 1)

#define max(x, y) ((x) > (y) -> (x) : (y))
#define min(x, y) ((x) < (y) -> (x) : (y))
#define get_empty_entry(t) (1 << (2 * (t) - 3))
#define get_last_term(l) ((l) >= 32 -> 4 : ((l) >= 8 -> 3 : ((l) >= 2 -> 2 : (l))))
/* y has every bit of x, and its lowest other bit is above them. */
#define is_prefix(x, y) ((x) == (y) || (((x) & (y)) == (x) && (((x) ^ (y)) & -((x) ^ (y))) > (x)))
#define get_prefix(l, bit_count) ((l) & ((1 << (bit_count)) - 1))
#if has_clause(UNSYNCED_ANSWERS)
#define get_answer(r) r.log
#else
#define get_answer(r) r.disk_log
#endif
#define can_delay(message_kind) \
  ((((DELAYED_KINDS) >> message_kind) & 1) && \
   (slot[0].kind == FREE || (SLOT_COUNT > 1 && slot[1].kind == FREE)))
#define is_unsynced(r) (r.is_hard_state_dirty || r.disk_log != r.log)
#define needs_answers(r) (r.role == RECOVERING || (!r.is_ready && has_clause(REPEATED_QUERY)))

/* Recovery::permits_vote, Election::can_campaign and Election::can_vote_for. */
#define permits_vote(r, l, floor_clause) \
  (r.role != RECOVERING && (r.is_ready || \
    (((l) >= r.floor || !has_clause(floor_clause)) && \
     (r.log >= r.lower_answer || !has_clause(BEHIND_BOTH)) && has_clause(MIDDLE_VOTES))))
#define can_campaign(r) (r.log != 0 && permits_vote(r, r.log, CAMPAIGN_FLOOR))
#define can_vote_for(r, l) ((l) >= r.log && permits_vote(r, l, VOTE_FLOOR))

/* Progress: once queries and syncs change nothing more, some replica can win an election. */
#define is_settled(r, p, q) \
  (r.role != RECOVERING && !is_unsynced(r) && (!needs_answers(r) || \
    (r.floor == max(r.log, max(p.log, q.log)) && r.lower_answer == min(p.log, q.log))))
#define can_win(r, p, q) (can_campaign(r) && (can_vote_for(p, r.log) || can_vote_for(q, r.log)))
#define holds_for_all(f) (f(a, b, c) && f(b, c, a) && f(c, a, b))
#define holds_for_any(f) (f(a, b, c) || f(b, c, a) || f(c, a, b))

/* Spin's report of a failed assertion names the violation. */
#define check_property(condition, violation) violation = !(condition); assert(!violation)
hidden byte has_two_leaders, has_lost_commit, has_no_electable_replica;

inline check_invariants() {
  check_property(is_prefix(committed, replica[0].disk_log) ||
                 is_prefix(committed, replica[1].disk_log) ||
                 is_prefix(committed, replica[2].disk_log), has_lost_commit);
  for (i : 2 .. MAX_TERM) {
    check_property(i <= get_last_term(committed) || leader_log[i] == 0 ||
                   is_prefix(committed, leader_log[i]), has_lost_commit)
  }
  check_property(!holds_for_all(is_settled) || (a.log | b.log | c.log) == 0 ||
                 holds_for_any(can_win), has_no_electable_replica)
}

/* Recovery::advance. */
inline update_readiness(index) {
  if
  :: !replica[index].is_ready && replica[index].role != RECOVERING &&
     (has_clause(DURABLE_FLOOR) -> replica[index].disk_log : replica[index].log) >=
       replica[index].lowest_floor &&
     (!replica[index].is_hard_state_dirty || !has_clause(DURABLE_TERM)) ->
    replica[index].is_ready = true; replica[index].is_damaged = false;
    replica[index].floor = 0; replica[index].lowest_floor = 0; replica[index].lower_answer = 0
  :: else
  fi
}

inline sync_disk(index) {
  replica[index].disk_log = replica[index].log; replica[index].disk_base = replica[index].base;
  replica[index].disk_term = replica[index].term; replica[index].is_hard_state_dirty = false;
  update_readiness(index)
}

inline adopt_term(index, new_term) {
  if
  :: new_term > replica[index].term ->
    replica[index].term = new_term; replica[index].voted_for = NOBODY;
    replica[index].role = FOLLOWER; replica[index].match = 0;
    replica[index].is_hard_state_dirty = true
  :: else
  fi
}

inline free_slot(slot_index) {
  slot[slot_index].kind = FREE; slot[slot_index].from = 0; slot[slot_index].to = 0;
  slot[slot_index].term = 0; slot[slot_index].log = 0;
  slot[slot_index].is_stale = false
}

inline delay_message(new_kind, sender, receiver, new_term, new_log) {
  i = (slot[0].kind == FREE -> 0 : 1);
  slot[i].kind = new_kind; slot[i].from = sender; slot[i].to = receiver; slot[i].term = new_term;
  slot[i].log = new_log
}

/* Recovery::set_floor on B. */
inline set_floor(first_term, first_log, second_term, second_log) {
  best = max(first_log, second_log);
  b.floor = max(best, b.log);
  b.lower_answer = min(first_log, second_log);
  best = max(first_term, second_term);
  if
  :: b.role == RECOVERING ->
    b.term = (has_clause(RECOVERED_TERM) -> max(best, b.term) : b.term);
    b.voted_for = (has_clause(SPENT_VOTE) -> B : NOBODY);
    b.role = FOLLOWER; b.is_hard_state_dirty = true; b.lowest_floor = b.floor
  :: else -> b.lowest_floor = min(b.lowest_floor, b.floor)
  fi;
  update_readiness(B)
}

/* Election::handle_request on B. The grant waits for the sync. A candidate can withdraw. */
#define can_grant(t, l) \
  (can_vote_for(b, l) && \
   (t > b.term || (t == b.term && (b.voted_for == NOBODY || b.voted_for == A || b.role == CANDIDATE))))
inline grant_vote(new_term) {
  adopt_term(B, new_term); b.role = FOLLOWER; b.voted_for = A; sync_disk(B)
}

/* Election::is_won waits for the candidate's own sync. */
inline handle_grant(index, new_term) {
  if
  :: replica[index].role == CANDIDATE && replica[index].term == new_term ->
    sync_disk(index);
    check_property(leader_log[new_term] == 0, has_two_leaders);
    replica[index].role = LEADER;
    replica[index].log = replica[index].log | get_empty_entry(new_term);
    leader_log[new_term] = replica[index].log
  :: else
  fi
}

/* Follower::append_entries and Follower::receive_snapshot on B, for the leader's prefix `l`. */
#define can_accept(t) (b.role != RECOVERING && t >= b.term)
inline handle_append(new_kind, new_term, new_log) {
  adopt_term(B, new_term);
  b.role = FOLLOWER;
  /* Log::contains assumes that the leader agrees with the snapshot. */
  check_property(is_prefix(new_log, b.base) || is_prefix(b.base, new_log), has_lost_commit);
  if
  :: !is_prefix(new_log, b.log) ->
    b.log = new_log; b.base = (new_kind == SNAPSHOT -> new_log : b.base)
  :: else
  fi;
  update_readiness(B)
}

inline restart_replica() {
  restart_count++;
  a.role = RECOVERING; a.voted_for = NOBODY; a.is_ready = false; a.is_hard_state_dirty = false;
  a.term = a.disk_term; a.log = a.disk_log; a.base = a.disk_base;
  a.match = 0; a.floor = 0; a.lowest_floor = 0; a.lower_answer = 0;
  /* The new process ignores replies that echo an earlier nonce or election id. */
  for (i : 0 .. 1) {
    if
    :: slot[i].kind == VOTE_REQUEST && slot[i].from == A && has_clause(ELECTION_ID) ->
      slot[i].is_stale = true
    :: (slot[i].kind == VOTE_GRANT && slot[i].to == A && has_clause(ELECTION_ID)) ||
       (slot[i].kind == ANSWER && slot[i].to == A && has_clause(FRESH_NONCE)) -> free_slot(i)
    :: else
    fi
  }
  skip
}

/* An old disk holds any log that ever existed in a term up to the stored one. */
#define can_lose_disk \
  (restart_count < MAX_RESTARTS && disk_loss_count < MAX_DISK_LOSSES && \
   (!(b.is_damaged || c.is_damaged) || !has_clause(ONE_LOSS_AT_A_TIME)))
#define get_old_log(n) ((n) < 2 -> (n) : get_prefix(leader_log[((n) + 2) / 2], n))

inline run_local_step() {
  if
  :: d_step { is_unsynced(a) -> sync_disk(A) }
  :: d_step { restart_count < MAX_RESTARTS -> restart_replica() }
  :: can_lose_disk ->
    select (bit_count : 0 .. 2 * a.disk_term - 1); skip;
    d_step {
      a.disk_log = get_old_log(bit_count); a.disk_term = get_last_term(a.disk_log);
      a.disk_base = (is_prefix(a.disk_base, a.disk_log) -> a.disk_base : 0);
      a.is_damaged = true; disk_loss_count++; restart_replica()
    }
  /* Election::start_vote. A pre-vote or a resignation only restricts when this happens. */
  :: d_step { a.term < MAX_TERM && can_campaign(a) ->
       a.term++; a.voted_for = A; a.role = CANDIDATE; a.match = 0; a.is_hard_state_dirty = true }
  /* Leader::append_command. */
  :: d_step { a.role == LEADER && command_count < MAX_COMMANDS &&
              a.log < 2 * get_empty_entry(a.term) ->
       a.log = a.log | (2 * get_empty_entry(a.term)); leader_log[a.term] = a.log; command_count++ }
  /* Leader::update_commit_index. Its delay also stands for the delay of the acknowledgement. */
  :: d_step { a.match != 0 && (a.disk_log >= a.match || !has_clause(LEADER_SYNC)) ->
       check_property(is_prefix(committed, a.match) || is_prefix(a.match, committed),
                      has_lost_commit);
       committed = max(committed, a.match); a.match = 0 }
  /* Replica::compact_log, at any durable and committed prefix. */
  :: compaction_count < MAX_COMPACTIONS && a.disk_log == a.log && a.log > a.base ->
    select (bit_count : 1 .. 2 * a.term - 1); skip;
    d_step {
      position = get_prefix(a.log, bit_count);
      if
      :: position > a.base && (is_prefix(position, committed) || !has_clause(COMMITTED_SNAPSHOT)) ->
        a.base = position; a.disk_base = position; compaction_count++
      :: else
      fi
    }
  /* Recovery::finish_bootstrap. The peers' empty answers may be arbitrarily old. */
  :: d_step { !IS_CREATED && a.role != RECOVERING && a.log == 0 && a.floor == 0 ->
       adopt_term(A, 1); a.log = 1 }
  :: else
  fi
}

/* A message from A to B is delivered at once or delayed. */
inline send_message() {
  if
  :: d_step { needs_answers(b) && A < C -> set_floor(a.term, get_answer(a), c.term, get_answer(c)) }
  :: d_step { needs_answers(b) && !has_clause(BOTH_ANSWERS) ->
       set_floor(a.term, get_answer(a), a.term, get_answer(a)) }
  :: d_step { needs_answers(b) && can_delay(ANSWER) ->
       delay_message(ANSWER, A, B, a.term, get_answer(a)) }
  /* Every frame carries its sender's term. */
  :: d_step { b.role != RECOVERING && a.term > b.term -> adopt_term(B, a.term) }
  :: a.role == CANDIDATE && can_grant(a.term, a.log) ->
    d_step { grant_vote(a.term) }
    if
    :: d_step { handle_grant(A, a.term) }
    :: d_step { can_delay(VOTE_GRANT) -> delay_message(VOTE_GRANT, B, A, a.term, 0) }
    :: skip /* The grant is lost. */
    fi
  :: d_step { a.role == CANDIDATE && can_delay(VOTE_REQUEST) ->
       delay_message(VOTE_REQUEST, A, B, a.term, a.log) }
  /* An append ends at any entry. A follower that lacks the leader's base gets the snapshot. */
  :: a.role == LEADER && can_accept(a.term) && (b.log != a.log || b.term != a.term) ->
    select (bit_count : 1 .. 2 * a.term - 1); skip;
    d_step {
      message_kind = (is_prefix(a.base, b.log) -> APPEND : SNAPSHOT);
      position = (message_kind == APPEND -> max(get_prefix(a.log, bit_count), a.base) : a.base);
      handle_append(message_kind, a.term, position)
    }
  :: d_step { a.role == LEADER && can_delay(APPEND) -> delay_message(APPEND, A, B, a.term, a.log) }
  :: d_step { a.role == LEADER && a.base != 0 && can_delay(SNAPSHOT) ->
       delay_message(SNAPSHOT, A, B, a.term, a.base) }
  /* A follower acknowledges only durable entries, and only those of the leader's term count. */
  :: d_step { a.role == FOLLOWER && b.role == LEADER && a.term == b.term &&
              get_last_term(a.disk_log) == a.term && a.disk_log > max(b.match, committed) ->
       b.match = a.disk_log }
  fi
}

/* A delayed message from A to B is lost or delivered. */
inline receive_message() {
  if
  :: slot[0].kind != FREE && slot[0].from == A && slot[0].to == B -> s = 0
  :: slot[1].kind != FREE && slot[1].from == A && slot[1].to == B -> s = 1
  fi;
  if
  :: d_step { free_slot(s) }
  :: d_step { slot[s].kind == ANSWER && needs_answers(b) ->
       set_floor(slot[s].term, slot[s].log, c.term, get_answer(c)); free_slot(s) }
  :: d_step { slot[s].kind == ANSWER && needs_answers(b) &&
              slot[1 - s].kind == ANSWER && slot[1 - s].from == C && slot[1 - s].to == B ->
       set_floor(slot[0].term, slot[0].log, slot[1].term, slot[1].log); free_slot(0); free_slot(1) }
  :: d_step { slot[s].kind == VOTE_REQUEST && can_grant(slot[s].term, slot[s].log) ->
       grant_vote(slot[s].term);
       if
       :: slot[s].is_stale -> free_slot(s)
       :: else -> slot[s].kind = VOTE_GRANT; slot[s].from = B; slot[s].to = A; slot[s].log = 0
       fi }
  :: d_step { slot[s].kind == VOTE_GRANT -> handle_grant(B, slot[s].term); free_slot(s) }
  :: d_step { (slot[s].kind == APPEND || slot[s].kind == SNAPSHOT) && can_accept(slot[s].term) ->
       handle_append(slot[s].kind, slot[s].term, slot[s].log); free_slot(s) }
  fi
}

/*
 * Only a restart can reveal that a write was unsynced, so no more replicas need unsynced writes
 * than there are restarts left.
 */
inline limit_unsynced_replicas() {
  if
  :: is_unsynced(a) + is_unsynced(b) + is_unsynced(c) >
     min(MAX_UNSYNCED, MAX_RESTARTS - restart_count) ->
    if
    :: d_step { is_unsynced(a) -> sync_disk(A) }
    :: d_step { is_unsynced(b) -> sync_disk(B) }
    :: d_step { is_unsynced(c) -> sync_disk(C) }
    fi
  :: else
  fi
}

/* Symmetry reduction: the replicas are interchangeable, so every step ends by sorting them. */
c_code {
  static int swap_index(int index, int left) {
    return index == left ? left + 1 : index == left + 1 ? left : index;
  }

  static void order_replicas(int left) {
    struct Replica pair[2];
    int k;
    memcpy(pair, &now.replica[left], sizeof(pair));
    pair[0].voted_for = pair[1].voted_for = 0;
    if (memcmp(&pair[0], &pair[1], sizeof(pair[0])) <= 0) return;
    memcpy(pair, &now.replica[left], sizeof(pair));
    memcpy(&now.replica[left], &pair[1], sizeof(pair[1]));
    memcpy(&now.replica[left + 1], &pair[0], sizeof(pair[0]));
    for (k = 0; k < 3; ++k) now.replica[k].voted_for = swap_index(now.replica[k].voted_for, left);
    for (k = 0; k < 2; ++k) {
      if (now.slot[k].kind == FREE) continue;
      now.slot[k].from = swap_index(now.slot[k].from, left);
      now.slot[k].to = swap_index(now.slot[k].to, left);
    }
  }
}

/* Prints only when a counterexample is replayed. Each x/y is memory/disk. */
inline print_state() {
  for (i : 0 .. 2) {
    printf("[role %d term %d/%d log %d/%d ready %d floor %d] ", replica[i].role, replica[i].term,
           replica[i].disk_term, replica[i].log, replica[i].disk_log, replica[i].is_ready,
           replica[i].floor)
  }
  printf("delayed %d restarts %d committed %d\n", slot[0].kind, restart_count, committed)
}

active [6] proctype link() {
end:
  do
  :: atomic {
       if
       :: runs_local_steps -> run_local_step()
       :: send_message()
       :: receive_message()
       fi;
       limit_unsynced_replicas();
       d_step {
         bit_count = 0; s = 0;
         print_state(); check_invariants();
         c_code { order_replicas(0); order_replicas(1); order_replicas(0); }
       }
     }
  od
}
