# Finding nodes with stale secrets

A revoked token kept working on a host that had missed the new files or the reload, and `status` was healthy.

Each node now reports digests of the tokens and certificates that it has loaded, and `status` compares them with the operator's files. Comparing
the nodes only with each other would miss a revocation that no node has loaded (`test_revocation_that_no_node_has_loaded_is_reported`). It remains
as the fallback for a monitoring machine, which has only its own token: there, the value of most nodes is the expected one.

One digest covers all tokens together, so that a guess of one can be tested only with the hashes of all the others (`test_status_shows_no_token_and_no_part_of_its_hash`). A private key
needs no digest, because a node loads only the key of its certificate.
