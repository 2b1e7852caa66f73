# An interrupted export left its temporary file

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Ctrl-C during `sale export -o` left a partial file with keys beside the output.

**Cause.** Only a destructor removed the file, and a fatal signal runs none.

**Fix.** A handler of SIGINT, SIGTERM, SIGHUP and SIGPIPE removes it, and ends the process with the same signal. After SIGKILL it stays, with the extension `.tallytree-tmp`. It costs nothing.

**Test.** `test_interrupted_export_leaves_no_file`.
