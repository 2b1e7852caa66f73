# Certificates that a node refuses

SIGHUP accepted an expired certificate. Open connections lasted, so `status` and `--safe-to-stop` said healthy, and the
next restarted node could not rejoin.

| Option | Outcome |
|-|-|
| Check dates, issuer and usage one by one | Repeats OpenSSL's rules, and misses those that nobody listed |
| Complete a handshake with itself, in memory | Chosen. It applies exactly what a peer applies, on both sides |

The files of another cluster pass that handshake. The first idea was to refuse CAs that reject a connected peer, but the
last step of a correct rotation does just that: connections outlive the certificates that opened them. Instead, the old
and new files must share a CA, which holds for every step of a rotation.

A node still cannot know whether its peers have reloaded, so removing an old CA too early disconnects it from those that
have not. It also learns of changed files only on SIGHUP.

An expiry within 14 days is a warning and not a problem, so that scripts that wait for a healthy cluster can still
rotate the certificates.

## Established peers

A reload verifies each connected peer against the new CAs. That also applied the dates, so reloading valid certificates after an expiry closed the
connections that still worked. An expiry by itself ends no connection, so this check now ignores it, and nothing else
(`TrustsAnEstablishedPeerAfterItsCertificateExpires`).
