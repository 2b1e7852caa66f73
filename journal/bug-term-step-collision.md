# A recovered term could collide with a forgotten one

**Found by** reading `Recovery::choose_term`; never observed.

**Symptom.** After two lost disks in a group of five, two leaders could have one term, with a probability of one in a million.

**Cause.** While a silent peer may know a later term, a recovering replica added a random step to its own. A fixed step would repeat an earlier step that only the silent peer remembers.

**Fix.** The replica *reserves* a term 2^32 above every term and reservation that it knows. It stores the reservation, repeats its query so that three peers store it too, and only then enters the term.
Two of those four disks survive any two losses, so a later recovery hears of the reservation and passes it. No group holds 2^32 elections.

| Rejected, by reasoning | Why |
|-|-|
| A wider random step | Still a probability, which the model has to assume away |
| Derive the term from the incarnation number | That is a wall time, so terms would exceed the 53 bits that JSON readers keep |
| Let the peers store the stepped term itself, and elect nobody until four have it | Needs no new field, but a crash during the step stops a group that still has a majority |

| `model/term_reservation.pml`, two elections | Result | States | In CI |
|-|-|-|-|
| Four restarts of any replicas | Holds | 15,370,165 | no |
| The same; four replicas restart and two campaign | Holds | 5,585,044 | yes |
| Without the step, or without the reservation | Two leaders | | yes |
| Six restarts | No violation before the search reached 5 GB | 71,684,539 | no |
| Six restarts, and a replica does not store the reservations in its answers | Two leaders | 6,799,206 | no |

**Cost.** Such a recovery takes two more syncs and one more round trip. Queries, answers and, after the first step, the records of a group of five have 8 more bytes. Terms grow by 2^32 for each step.

**Test.** `tests/unit/raft/term_collision_test.cpp` and `StoreTest.KeepsAReservedTermInRecordsAndSnapshots`.
