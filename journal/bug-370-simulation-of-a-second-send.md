# Bug 370: a rerun traded again, if a call had run on its second send

**Found by** an independent tester, a model.

**How it showed.** A viem script simulates before each write, gives a limit two tries, and otherwise sells at market. The first try failed unsigned, and the second traded. After the price had moved, a rerun's simulations both reverted, and it sold at market too.

**Cause.** A simulation looked only at the call's first order. Its revert kept the script from the send that would have led to the second.

**Fix.** One rule now holds for simulations, as it did for estimates: no new revert is reported of a call that the job has made or may yet make. A simulation looks past the failed orders, with `repeats` too, and answers as of the first that was signed. The sends then end as they did.
Counting the simulation as the first failure was the other option. A script that simulates once and sends twice would then still trade again.

**Test.** "A rerun's simulation passes if the call ran on its second send", in `provider.test.ts`, failed first. The tester's case gives one fill, plain and guarded.

**Why no judge saw it.** The stories of reruns had a retry or a simulation, and never both.

**Cost.** A simulation that reverts reads each of the call's orders. One of a call that has no order is still only a read, which a rerun does not remember.
