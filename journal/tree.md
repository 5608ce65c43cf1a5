# The tree, its layers, and invariants in types

A review found that the tree hid the system. The process with the keys linked an EVM and a chaos driver, and two claims
about imports in the architecture page were untrue, since nothing checked them. None of this changes a stored byte.

## Two programs

| Default build | Size | Modules | Packages |
|---|---|---|---|
| `kestrel` | 61.1 MB | 86 | 712 |
| `kestreld` | 51.4 MB | 67 | 595 |

Most of the size is the product's own libraries, so the gain is in what is absent. Three ties had to be cut:

- The lock file of `--lock-file` belonged to the local cluster's supervisor. It is now `node/lockfile`.
- `cli/setup` wrote simulated chains' files. It now takes them through an interface, which `lab/devnet` implements.
- The RPC client assembled 24 bytes of EVM code with go-ethereum's `core/vm`. They are now a literal, and a test assembles them.

## Hooks for benchmarks

A build tag would have been less work. But `kestrel bench` would then have needed it for T8 and T9, and a test of
snapshots would have left the default run. So the hooks moved to the lab.

- `lab/preload` writes a stopped store's files from outside. The price is that it restates three key layouts, the
  first fields of the meta record and two directory names. The ledger's and the disks' tests read its output with the
  real store, so they fail if the two drift apart. The store exports only its Pebble options for it.
- `lab/slowkeys` is a key backend that `kestrel` gives its signer. `sign_delay` was a documented setting, so every
  program still accepts it. `kestreld` ignores it.

## Layers

The rules are in `.golangci.yml`. Writing them found two imports between roles: the leader took one rule from the
executor's `check`, which is now `chain/evidence`, and a lane took two limits from the ledger, which are now in `order`.

Each rule was tried on a planted violation, and all fourteen were reported:

| Rule | Planted |
|---|---|
| `cores` | `net/http` in `lane` |
| `forbidigo` | `time.Now` and `rand.IntN` in `ledger` |
| `product` | `lab/perps` in `signer`; `core/vm` in `ethrpc` |
| `store`, `executor`, `signer`, `backup` | A package of another role in each |
| `shared`, `types` | `store/clock` in `node/ops`; `node/failpoint` in `policy` |
| `judges` | `order` in the audit; `chain` in the simulator |
| `client` | `internal/version` in the public client |

Two exceptions remain. `follow` makes blocking calls, and two of them have a timeout. `dispatch` takes types from
`node/config` and its neighbours, so it is the one core that still reaches `net` through its imports.

## A reply cannot hold a signature

A second order type without the field would have cost a copy for every accepted order, and a second list of fields to
keep up. `order.Redacted` wraps a private pointer instead. Its only constructor blanks the signatures, and copies only
an order that has some, as before. Decoding blanks nothing, so the protocol tests still see what a store really sent.

## Legal transitions

`Ledger.put` asserts them. It panics, since its callers have by then changed lanes and groups, and a half-applied
command is worse than a stopped store. A panic would recur on every replica, so no command may be able to reach one,
and each caller was read for that. One could: an expiry at the largest time made its timer wrap round, which put a
signed order back in the queue. The API refuses such a time, but the ledger relied on that. It is fixed, with a test.
The simulation's scenarios, the released logs and 1,800 seeds then ran without tripping the assertion.

Three legal changes are easy to miss. Adoption may turn a failed order into a confirmed one. An ended order gains
no-ops if a final block is undone. A fence's no-op is an order that starts out sent.
