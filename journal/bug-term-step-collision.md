# A recovered term can collide with a forgotten one (open)

**Found by** reading `Recovery::choose_term`; never observed.

**Symptom.** After two lost disks in a group of five, two leaders can have one term, with a probability of one in a million.

**Cause.** While a silent peer may know a later term, a recovering replica adds a random step to its own instead of waiting. The Spin model assumes that the step is unique.

**Fix.** No fix was attempted.

**Test.** `tests/unit/raft/term_collision_test.cpp` forces equal steps. It shows the repeated term, not the second leader.
