# Closed subscribers kept their memory

**Found by** an independent model-run test of the APIs under memory limits.

**Symptom.** 20 connections with 10,000 channels each closed, and the gateway did not return their memory.

**Cause.** `ClientServer::release_heap` trims only after 2,048 connections have closed, whatever their size.

**Fix.** The heap is trimmed once the connections' estimated memory, with buffers, requests and channels, has halved and fallen by 8 MiB since a close.

**Cost.** At most one `malloc_trim` a second.

**Test.** `test_memory_of_closed_subscribers_is_returned` in `tests/cluster/test_gateway_memory.py`.
