# Conditional requests without entity tags

A `PUT` with a false `If-Match` or `If-None-Match` changed the sale, because both headers were ignored.

They now follow RFC 9110, section 13, on every route. No reply has an `ETag`, so no listed tag matches, and only `*` depends on the resource.

| `PUT` with | Needs no new command in the root because |
|-|-|
| `If-None-Match: *` | The gateway sends the expected version 0, with which the root changes no existing sale |
| `If-Match: *` | The gateway first checks that the sale exists. A name is never reused, so a deletion after that check cannot make the request create one |

The cost is that a repeated `If-None-Match: *` gets 412, also when the gateway itself repeats it after a failover.
