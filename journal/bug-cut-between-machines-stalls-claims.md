# A cut between two machines stalled claims for seconds

**Found by** [fault runs on three machines](separate-machines.md).

**Symptom.** Claims stalled for 0.9 to 3.5 s, although every leader kept its quorum.

**Cause.** Two timers ran in series. A gateway probed the followers only after its echo timeout of 200 ms or more, and the leader then waited for 225 ms before it handed over.

**Fix.** A child probes all replicas once an echo is 60 ms late, and a leader hands over after 175 ms for a child that only a follower hears. [cuts.md](cuts.md) has the options and measurements.
Three later runs on separate machines stalled for 548, 861 and 466 ms, against a target of 400.

**Cost.** Packet loss then looked like a cut, which needed [another policy](bug-handover-policy.md).

**Test.** The simulation mode `machines`, with the four `cut_` mutations.
