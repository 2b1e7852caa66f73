/*
 * One leader per term in a group of five that loses two disks at a time, repeatedly. It checks
 * Recovery::reserve_term of src/protocol/raft, which five_replicas.pml takes as an assumption.
 *
 * An election and a round of recovery answers are atomic, and every write is durable at once. A lost
 * disk is that of the first state. Logs only restrict elections, so the model has none.
 */

#ifndef MAX_ELECTIONS
#define MAX_ELECTIONS 2
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 4
#endif
#ifndef RESTARTING
#define RESTARTING 31 /* The bit set of the replicas that can restart. */
#endif
#ifndef CAMPAIGNING
#define CAMPAIGNING 31
#endif
/* kTermStep exceeds the number of elections. */
#define STEP (MAX_ELECTIONS + 1)

/* model/run sets DROPPED to one of these to show that the clause is necessary. */
#define NO_CLAUSE 0
#define TERM_STEP 1
#define RESERVATION 2 /* Without it, no peer stores the term before the replica uses it. */
#define RELEARNING 3 /* Without it, a replica does not store the reservations in its answers. */
#ifndef DROPPED
#define DROPPED NO_CLAUSE
#endif
#define has_clause(clause) (DROPPED != clause)

typedef Replica {
  unsigned term : 5;
  unsigned is_recovering : 1;
  unsigned is_damaged : 1; /* Unknown to the process: has lost its disk, and has not recovered. */
  unsigned reserved_term : 5;
  unsigned own_reservation : 5 /* In memory only. */
}

Replica replica[5];
byte restart_count, election_count, damaged_count;
int led_terms; /* A bit set. */
byte members; /* A choice within one atomic step; 0 between steps. */
hidden byte i, is_possible, highest_term, highest_reservation, has_recovering_peer, has_two_leaders;

#define self replica[_pid]
#define member replica[i]
#define max(x, y) ((x) > (y) -> (x) : (y))
#define check_property(condition, violation) violation = !(condition); assert(!violation)
#define for_members(action) for (i : 0 .. 4) { if :: members >> i & 1 -> action :: else fi }

inline restart_replica() { restart_count++; self.is_recovering = true; self.own_reservation = 0 }

inline lose_disk() {
  damaged_count = damaged_count + !self.is_damaged; self.is_damaged = true;
  self.term = 0; self.reserved_term = 0; restart_replica()
}

/* Recovery::handle_answer, for the answers of three peers. */
inline query_members() {
  highest_term = self.term; highest_reservation = self.reserved_term; has_recovering_peer = false;
  for_members(member.reserved_term = max(member.reserved_term, self.own_reservation);
              highest_term = max(highest_term, member.term);
              highest_reservation = max(highest_reservation, member.reserved_term);
              has_recovering_peer = has_recovering_peer || member.is_recovering);
  self.reserved_term = (has_clause(RELEARNING) -> highest_reservation : self.reserved_term);
  if
  :: self.own_reservation == 0 && has_recovering_peer && has_clause(TERM_STEP) ->
    self.own_reservation = max(highest_term, highest_reservation) + STEP;
    self.reserved_term = self.own_reservation;
    is_possible = !has_clause(RESERVATION)
  :: else -> is_possible = true
  fi;
  if
  :: is_possible ->
    self.term = max(highest_term, self.own_reservation);
    damaged_count = damaged_count - self.is_damaged; self.is_damaged = false;
    self.is_recovering = false; self.own_reservation = 0
  :: else
  fi
}

/* The candidate first adopts the highest term of its voters, as their answers to a pre-vote make it. */
inline elect_replica() {
  is_possible = true; highest_term = self.term;
  for_members(is_possible = is_possible && !member.is_recovering;
              highest_term = max(highest_term, member.term));
  if
  :: is_possible ->
    election_count++; self.term = highest_term + 1;
    for_members(member.term = self.term);
    check_property(!(led_terms >> self.term & 1), has_two_leaders);
    led_terms = led_terms | 1 << self.term
  :: else
  fi
}

/* `members` is a bit set of peers, rotated by the own index. */
#define with_members(step) \
  d_step { members = (members << _pid | members >> (5 - _pid)) & 31; step; members = 0 }
#define can_restart (restart_count < MAX_RESTARTS && (RESTARTING >> _pid & 1))

active [5] proctype run_replica() {
end:
  do
  :: atomic {
       election_count < MAX_ELECTIONS ->
       if
       :: d_step { can_restart -> restart_replica() }
       :: d_step { can_restart && damaged_count - self.is_damaged < 2 -> lose_disk() }
       :: self.is_recovering ->
          if :: members = 14 :: members = 22 :: members = 26 :: members = 28 fi;
          with_members(query_members())
       :: !self.is_recovering && (CAMPAIGNING >> _pid & 1) ->
          if :: members = 6 :: members = 10 :: members = 12 :: members = 18 :: members = 20 :: members = 24 fi;
          with_members(elect_replica())
       :: else
       fi
     }
  od
}
