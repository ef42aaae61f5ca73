# Behind a proxy that speaks HTTP/1.0 over TLS, a cut answer ends as a clean 200

State: fixed
Covers: tls_cut_answer_ends_cleanly

**Found by** the model that tested the fixes to import and clients, in this round.

**How it showed.** With `proxy_pass https://` and nothing else, nginx ended a killed node's answer properly. pyarrow refused each such stream, and cut JSON does not parse, but a download saves a short file as a success.

**Cause.** Over TLS, nginx seems to take the reset of export_cut_looks_whole for an ordinary end. An answer to HTTP/1.0 then has no sign of its end but its format's.

**Fix.** Over TLS, an answer to HTTP/1.0 is held until it is whole, in memory and then in the spool, and is sent with its length. An export that fails meanwhile gets its error. Reports of progress still go out at once, and end with a line of their own.

**What we did not do.** A killed process can send no alert of TLS. Chunks would work with nginx, but HTTP/1.0 forbids them. An export that has no room could go out without a length, but the largest are the likeliest to be cut.

**Tests.** `TestAnAnswerToHTTP10StatesItsLength` and `TestAHeldAnswerGivesWayToItsError`, which fail under `answer-measured`. With nginx 1.22, the script's three cut answers are errors.

**Cost.** Only for HTTP/1.0 over TLS: the first byte waits for the last, an answer over 2 GiB gets 400, and one that the node has no room for gets 503. Both errors name the cure, `proxy_http_version 1.1`.
