# Waitlist positions were answered as seats

**Found by** an independent model-run test of holds and the waitlist.

**Symptom.** In a sale whose last seat is 2,000,000,000, a batch that crossed that seat got 30 seats at a capacity of 10.

**Cause.** Position 1 has the number 2,000,000,001 between nodes. `AnswerQueue` merged the last seats and the first positions into one run of consecutive
numbers, and the gateway classified the run by its first number.

**Fix.** A run has either seats or positions. The ledger was correct, so stored sales need no change.

**Rejected.** Refusing such a sale would leave the stored ones broken.

**Cost.** One comparison for each merged answer.

**Test.** The simulator gives some sales with holds this last seat; 43 of 10,000 seeds failed without the fix. The mutation `run_crosses_last_seat`.

**Later.** A gateway now classifies each grant of a run by its own number, so a run may cross the last seat again. The mutation removes that instead.
