# An HTTP/2 preface got no answer for 30 s

- **Found by:** an independent model tester of the clients and authorization.
- **Symptom:** `curl --http2-prior-knowledge` waited for `--client-timeout-ms`.
- **Cause:** hyper neither answers this parse error nor shuts down the write side. The node then discarded input until the timeout.
- **Fix:** after a parse error, the node shuts down the write side before it discards input.
- **Test:** `http2_preface_closes_the_connection_before_the_client_timeout`.
- **Cost:** none.
