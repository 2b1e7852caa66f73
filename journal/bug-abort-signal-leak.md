# The TypeScript library leaked composite signals

**Found by** an independent model-run test of the client libraries.

**Symptom.** The heap grew by 3 KB for each call with a signal of `AbortSignal.any`.

**Cause.** The library left its one listener on every signal, and Node.js keeps a composite signal alive while it has one.

**Fix.** The listener is removed with the signal's last call.

**Cost.** One `removeEventListener` for each call with a signal of its own.

**Test.** "a finished call leaves no listener on its signal" in `recovery.test.ts`.
