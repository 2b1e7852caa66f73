# Bug: the full lanes of many shards exceeded a frame

**Found by** a model's reading of the code, and reproduced in a unit test only.

**Symptom.** None was observed in a cluster.

**Cause.** Each lane could add 768 KiB to an upward frame, and a frame to a combiner carries the lanes of up to 63 shards. After a failover they can all be full, and the sender
would abort at the assertion on the frame size.

**Fix.** A frame takes no further lane once it has half of the limit. The other lanes leave in the next frame. It costs nothing below that size.

**Test.** `FrameSizeTest.FullLanesOfEveryShardTakeSeveralFrames`.
