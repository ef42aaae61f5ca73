# Behind a proxy that speaks HTTP/1.0 over TLS, a cut answer ends as a clean 200

State: open
Covers: tls_cut_answer_ends_cleanly

**Found by** the model that tested the fixes to import and clients, in this round.

**How it showed.** With `proxy_pass https://` and nothing else, nginx ended a killed node's answer properly. pyarrow refused each such stream, and cut JSON does not parse, but a download saves a short file as a success.

**Cause.** Over TLS, nginx seems to take the reset of export_cut_looks_whole for an ordinary end. An answer to HTTP/1.0 then has no sign of its end but its format's.

**Fix.** None yet. An export's length is not known in advance, and refusing HTTP/1.0 would stop every stock nginx. `proxy_http_version 1.1` cures it, and the manual says so.

**Tests.** `TestAnAnswerToHTTP10StatesItsLength` is expected to fail.

**Cost.** None.
