# When a data directory is upgraded

Version 0.2.0 rewrote `identity` before it had read the log. A start that failed after that left data that the previous release refused.

The identity must change before the first record of the new format, which an older release would discard as corrupt. A directory now keeps its
old identity until that first write (`KeepsAnOlderFormatUntilTheFirstWrite`). The records' checksum chain starts from the identity of format 1
in every format, so an upgrade rewrites only that one file.

`tests/cluster/check_upgrade.py` confirms with the binaries of 0.1.0 and 0.2.0 that a new replica among old peers writes nothing, so that the old
binary still starts on its directory.
