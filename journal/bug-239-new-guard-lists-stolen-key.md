# Bug 239: beside one lagging endpoint, a new guard listed a stolen key

**Found** by an independent tester, a model. The owner removed a keeper. With the first of two endpoints 80 blocks behind, `guard deploy` made a guard that listed it again, and said nothing.

**Cause.** The `guard` commands believed the first endpoint that answered. One that showed no code at all gave a list of every key. And `guard keeper --remove` reported success on one endpoint's receipt.

**Fix.** `guardctl/opinions.go` asks them all. Two must show the present guard, and a key that any shows as removed is left out. A transaction counts as mined once a second endpoint gives its receipt, and its outcome is reported as unknown otherwise. It is sent through the first endpoint that shows the guard, so one that is wrong cannot stop a removal by hiding it.

Leaving a key out on one endpoint's word is deliberate. The command names it, and `guard keeper` adds it back, whereas a listed thief acts at once.

My first form waited for every endpoint before it sent. An independent tester, a model, hung one of three, and a removal took 20 s, or failed under a shorter `--timeout`. It now goes through the quickest.

**Test.** `TestGuardCommandsBelieveNoEndpointAlone`, on real processes. The tester's case and its control pass.

**Why no judge saw it.** Wrong endpoints were played against the nodes, and never against the operator's commands.

**Cost.** A few calls to each endpoint. With only one endpoint of several working, `guard deploy` refuses to replace a guard, and the other commands send, wait out `--timeout`, and fail.
