# A trailing slash in `secrets_directory` deleted the hosts' keys

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Every `secrets` command removed the node keys from `hosts/`.

**Cause.** A key's parent path did not equal the directory with its empty last component.

**Fix.** The parser drops empty and `.` components of every path.

**Test.** `test_spelling_of_the_secrets_directory_removes_no_key`.
