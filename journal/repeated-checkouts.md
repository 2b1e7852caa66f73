# Running a checkout again

Both examples authorized the payment again for a confirmed order. A repeated claim gets its first reply, so they took the order for a new hold.

The claim's reply did not change. The examples look the key up after the claim, authorize only while the seat is held or offered, and capture or
cancel according to the final status. A run after a crash at any step therefore finishes the order (`test_example_resumes_after_a_crash`).
