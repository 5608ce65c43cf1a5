# Bug 72: the Go client went on sending orders whose callers had given up

**Found by** an independent tester, a model.

**How it showed.** With the executors down for 6 s, 49 or 50 of 50 orders with a deadline of 300 ms were first saved 5.8 s after their calls had returned.

**Cause.** A joined request was retried whole for as long as any caller waited.

**Fix.** Each try leaves out the orders whose callers have gone, and a reply is matched with its own try's orders. Starting the request anew whenever a caller leaves was rejected, since that would end the others' open tries.

**Test.** `TestAnOrderWhoseCallerHasLeftIsInNoLaterTry`, which failed first.

**On real processes.** 0 of 50 abandoned orders ran, as in the control.

**Cost.** None. A try that is already on its way may still save the order, which is why its caller hears `ErrUnknown`.
