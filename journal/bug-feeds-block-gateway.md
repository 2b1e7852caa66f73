# Feeds that connected together delayed the alarm

**Found by** an independent model-run test of the HTTP API.

**Symptom.** With 9,000 sales, 3,000 new live feeds blocked their gateway, and its alarms came 9 to 11 s late.

**Cause.** Each feed requested a sorted copy of every sale, although only the first one used it.

**Fix.** A feed only has the root confirm the gateway's directory, from which the first one loads the sales.

**Cost.** None.

**Test.** `LiveFeedTest.SubscribersShareOneListOfTheSales`.
