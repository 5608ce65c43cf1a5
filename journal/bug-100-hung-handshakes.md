# Bug 100: hung TLS handshakes blinded a source's stops for good

**Found** by an independent tester, a model.

**How it showed.** For 10 s a source's front accepted connections and never answered. 90 s after it mended, 30 of 30 stops were unsigned.

**Cause.** A dial goes on after its request is cancelled, and had no timeout. 256 of them used up the source's connections.

**Fix.** A dial and a handshake each get 2 s. A source that needs longer can no longer be reached.

**Test.** `TestAHandshakeThatHangsIsGivenUp` fails without the fix. On real processes all 30 stops were signed 0.5 s after the source mended, as in the control.
