# tallytree-load reported valid seats, and missed wrong answers

**Found by** an independent model-run review, and then a run with a capacity edit.

**Symptom.** Seats above the initial capacity counted as violations. An early `sold_out` passed, and only one seat in 101 was looked up.

**Cause.** The checker read the sale only before the run, and kept one bit for each seat.

**Fix.** It keeps the key of each seat in pages, and compares the seats and any `sold_out` with a read after the run. It looks every key up.

**Cost.** 8 bytes for each seat, and one lookup for each after the measurement.

**Test.** `checker_test.go` and `test_load_program_accepts_a_capacity_edit`.
