# The harness's flood starved the recording clients

**Found by** CI: `test_saturation` ran for 214 s, and waited 30 s in vain for the alarm of its first sale. It passed in three other full runs.

**Symptom.** With the shards on one core beside ten busy processes, the test failed with the same message after 286 s. Creating each sale took 9 to 12 s, and the recording clients were 136 s behind
their schedule when they should have sold the first one out. The alarm was missing because its claims had not been sent. The cluster granted about 250,000 seats a second throughout.

**Cause.** The flood's 32 threads shared the test's interpreter. While the shards keep up, backpressure leaves those threads mostly idle. Once a slow shard makes the gateways refuse, they count
2 million refusals a second, and the recording clients' thread waits for the interpreter lock after each system call. Its arrivals are open loop, so its delay grew by 0.6 s a second.

**Fix.** The flood runs in a process of its own, with the same threads and requests. No test's load, limits or seeds changed. The reproduction then passed in 23 s.

**Cost.** Each flood starts one interpreter. The product is unchanged.

**Test.** `test_recording_clients_keep_their_schedule_beside_a_refused_flood`.
