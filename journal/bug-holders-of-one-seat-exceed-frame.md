# Bug: the holders of one seat exceeded a frame

**Found by** an independent model-run test of the operator's tools. One seat was offered to 232,000 keys of 255 bytes in turn, and the sale was exported.

**Symptom.** Each shard leader that received the page's request aborted at the assertion on the frame size.

**Cause.** A page never splits a seat's rows, and a shard's answer followed the same rule, so its limit of 16,384 rows was no bound.

**Fix.** A shard's answer ends at its row limit, and `PageRequest::after_position` continues within a seat. The gateway collects the rest of a page's last seat in further steps, so
clients see the same pages. It asks for one row more than the page's `limit`, and doubles that within a seat. Small pages, in the simulation too, therefore use the same path.

**Cost.** One round trip for each 16,384 holders. The page is still one reply: if its rows take more than 2 s to collect, it gets `unavailable`.
The original case takes half an hour to set up, and was not run again.

**Test.** `SizeLimitsTest.CollectsTheHoldersOfOneSeatInSeveralAnswers`.
