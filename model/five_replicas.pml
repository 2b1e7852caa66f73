/*
 * The restart rule and the incarnations of src/protocol/raft in a group of five, where a candidate,
 * a leader and a recovering process each collect their quorum over time, and need not hear the same
 * peers. model/run sets the bounds; journal/five-replicas.md lists the abstractions.
 *
 * Processes 0 to 4 have those ids, and process 5 is a clone, with id 4. Only ids 3 and 4 restart.
 * A log is a bit set in which the leader of term t owns bit t-1, so integer order is the order of log
 * positions. Every write is durable at once: restart_rule.pml and incarnations.pml cover the rest.
 */

#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 1 /* At most 3, with the start of the clone. */
#endif
#ifndef HAS_CLONE
#define HAS_CLONE 0
#endif
#ifndef LOSES_TWO_DISKS
#define LOSES_TWO_DISKS 0 /* 1: commits can be lost, but a term must still have one leader. */
#endif
#ifndef CAMPAIGNING
#define CAMPAIGNING 3 /* The bit set of the processes that can campaign. */
#endif

/* model/run sets DROPPED to one of these to show that the clause is necessary. */
#define NO_CLAUSE 0
#define THREE_ANSWERS 1
#define DROPPED_VOTES 2
#define DROPPED_ACKNOWLEDGEMENTS 3
#define REFUSAL 4
#define TERM_STEP 5
#ifndef DROPPED
#define DROPPED NO_CLAUSE
#endif
#define has_clause(clause) (DROPPED != clause)

#define RECOVERING 0
#define FOLLOWER 1
#define CANDIDATE 2
#define LEADER 3
#define CLONE 5

typedef Process {
  unsigned role : 2 = FOLLOWER;
  unsigned term : 3 = 1;
  unsigned log : 3 = 1;
  /* The ids whose answers, votes or acknowledgements it has, by its role. */
  unsigned tally : 5;
  unsigned floor : 3;
  unsigned has_voted : 1;
  unsigned is_damaged : 1; /* Unknown to the process: has a stale disk, and is not yet ready. */
  unsigned has_recovering_peer : 1; /* Among those whose answers it has. */
  unsigned own : 2;
  unsigned seen_3 : 2; /* The highest incarnation of id 3. */
  unsigned seen_4 : 2
}

Process process[6];
byte restart_count;
bit is_cloned;
/* History, read only by assertions. */
byte committed = 1;
byte leader_log[MAX_TERM + 1];
hidden byte i, replaced_ids, has_two_leaders, has_lost_commit;

/* One Spin process runs for each ordered pair (P, Q) of processes, and P = Q takes local steps. */
#define PROCESS_COUNT (5 + HAS_CLONE)
#define P (_pid / PROCESS_COUNT)
#define Q (_pid % PROCESS_COUNT)
#define p process[P]
#define q process[Q]
#define get_id(index) ((index) == CLONE -> 4 : (index))
#define max(x, y) ((x) > (y) -> (x) : (y))
#define count_bits(x) (((x) & 1) + ((x) >> 1 & 1) + ((x) >> 2 & 1) + ((x) >> 3 & 1) + ((x) >> 4 & 1))
#define check_property(condition, violation) violation = !(condition); assert(!violation)

#define is_running(index) ((index) != CLONE || is_cloned)
#define get_seen(r, id) ((id) == 3 -> r.seen_3 : ((id) == 4 -> r.seen_4 : 0))
/* Replica::handle_frame, for a request and its reply. */
#define can_exchange \
  (get_id(P) != get_id(Q) && is_running(P) && is_running(Q) && !(p.tally >> get_id(Q) & 1) && \
   (!has_clause(REFUSAL) || (p.own >= get_seen(q, get_id(P)) && q.own >= get_seen(p, get_id(Q)))))
#define is_other_damaged(index) \
  (!LOSES_TWO_DISKS && \
   (get_id(index) == 3 -> process[4].is_damaged || process[CLONE].is_damaged : process[3].is_damaged))

/* Replica::merge_incarnations. Answers count only if they have the querier's incarnations. */
inline merge_incarnations(receiver, sender) {
  replaced_ids = (sender.seen_3 > receiver.seen_3) << 3 | (sender.seen_4 > receiver.seen_4) << 4;
  receiver.seen_3 = max(receiver.seen_3, sender.seen_3);
  receiver.seen_4 = max(receiver.seen_4, sender.seen_4);
  if
  :: receiver.role == RECOVERING && replaced_ids != 0 ->
    receiver.tally = 0; receiver.floor = 0; receiver.has_recovering_peer = false
  :: (receiver.role == CANDIDATE && has_clause(DROPPED_VOTES)) ||
     (receiver.role == LEADER && has_clause(DROPPED_ACKNOWLEDGEMENTS)) ->
    receiver.tally = receiver.tally & ~replaced_ids
  :: else
  fi
}

/* P has a reply of Q. */
inline count_reply() {
  merge_incarnations(q, p); merge_incarnations(p, q); p.tally = p.tally | 1 << get_id(Q)
}

inline update_readiness(r) {
  if
  :: r.log >= r.floor -> r.is_damaged = false; r.floor = 0
  :: else
  fi
}

inline follow_term() {
  q.has_voted = q.has_voted && q.term == p.term; q.term = p.term; q.role = FOLLOWER; q.tally = 0
}

inline start_process() {
  restart_count++; p.role = RECOVERING; p.tally = 0; p.floor = 0; p.has_voted = true;
  p.has_recovering_peer = false; p.own = restart_count;
  if
  :: P == 3 -> p.seen_3 = p.own
  :: else -> p.seen_4 = p.own
  fi
}

/*
 * Recovery::reserve_term. The model takes the shortest step that passes every term so far;
 * term_reservation.pml checks how a replica finds one.
 */
inline choose_term() {
  for (i : 0 .. CLONE) {
    p.term = (p.has_recovering_peer && has_clause(TERM_STEP) -> max(p.term, process[i].term) : p.term)
  }
  p.has_recovering_peer = false
}

/* Each leader has the commits of all earlier terms. */
inline check_leader_logs() {
  for (i : 2 .. MAX_TERM) {
    check_property(LOSES_TWO_DISKS || leader_log[i] == 0 ||
                   (committed & (1 << (i - 1)) - 1 & ~leader_log[i]) == 0, has_lost_commit)
  }
  skip
}

/* By symmetry, id 4 restarts first. While it has two processes, neither restarts. */
#define can_restart \
  (restart_count < MAX_RESTARTS && (P == 3 -> restart_count > 0 : P == 4 && !is_cloned))
inline run_local_step() {
  if
  :: d_step { P == Q && can_restart && restart_count > 0 -> start_process() }
  :: d_step { P == Q && can_restart && !is_other_damaged(P) && (!HAS_CLONE || is_cloned) ->
       p.is_damaged = true; p.term = 1; p.log = 1; p.seen_3 = 0; p.seen_4 = 0; start_process() }
  :: d_step { P == Q && P == CLONE && restart_count == 0 ->
       is_cloned = true; p.is_damaged = true; start_process() }
  /* Recovery::set_floor. */
  :: d_step { P == Q && p.role == RECOVERING && count_bits(p.tally) == 2 + has_clause(THREE_ANSWERS) ->
       choose_term(); p.role = FOLLOWER; p.tally = 0; update_readiness(p) }
  :: d_step { P == Q && (CAMPAIGNING >> P & 1) && is_running(P) && p.role != RECOVERING &&
              p.term < MAX_TERM && p.log >= p.floor ->
       p.term++; p.role = CANDIDATE; p.has_voted = true; p.tally = 0 }
  :: d_step { P == Q && p.role == CANDIDATE && count_bits(p.tally) == 2 ->
       check_property(leader_log[p.term] == 0, has_two_leaders);
       p.role = LEADER; p.tally = 0; p.log = p.log | 1 << (p.term - 1);
       leader_log[p.term] = p.log; check_leader_logs() }
  :: d_step { P == Q && p.role == LEADER && count_bits(p.tally) >= 2 && committed != (committed | p.log) ->
       committed = committed | p.log; check_leader_logs() }
  fi
}

inline exchange_messages() {
  if
  :: d_step { can_exchange && p.role == RECOVERING && count_bits(p.tally) < 3 ->
       count_reply(); p.term = max(p.term, q.term); p.floor = max(p.floor, q.log);
       p.has_recovering_peer = p.has_recovering_peer || q.role == RECOVERING }
  /* A candidate that abandons its candidacy may vote for a rival in the same term. */
  :: d_step { can_exchange && p.role == CANDIDATE && count_bits(p.tally) < 2 &&
              q.role != RECOVERING && p.log >= max(q.log, q.floor) &&
              (q.term < p.term || (q.term == p.term && (!q.has_voted || q.role == CANDIDATE))) ->
       follow_term(); q.has_voted = true; count_reply() }
  :: d_step { can_exchange && p.role == LEADER && q.role != RECOVERING && q.term <= p.term ->
       follow_term(); q.log = p.log; update_readiness(q); count_reply() }
  fi
}

active [PROCESS_COUNT * PROCESS_COUNT] proctype pair() {
end:
  do
  :: run_local_step()
  :: exchange_messages()
  od
}
