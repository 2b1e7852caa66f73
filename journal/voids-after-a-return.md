# Counting the void of a returned seat

The void of a released or expired key appeared in the export and the lookup, but not in a read's `voided`.

Such a seat has already returned, and keeps its status. It now counts twice: as released or expired, and as voided
(`test_read_counts_a_void_after_a_release_or_an_expiry`). The counts by status are therefore not a partition of the seats.
