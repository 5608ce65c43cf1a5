version: "2"
run:
  build-tags: [faults]
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - forbidigo
    - gocognit
    - gocritic
    - intrange
    - makezero
    - misspell
    - modernize
    - nilerr
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        product:
          files:
            - "**/internal/**"
            - "**/cmd/kestreld/**"
            - "!**/internal/lab/**"
            - "!$test"
          deny:
            - { pkg: github.com/kestrel-perps/kestrel/internal/lab, desc: the product imports nothing of the lab }
            - { pkg: github.com/ethereum/go-ethereum/core/vm, desc: a node links no EVM }
        # What every role shares. Of these, node may use the rest, and the rest only each other.
        shared:
          files:
            - "**/internal/order/**"
            - "**/internal/wire/**"
            - "**/internal/chain/**"
            - "**/internal/policy/**"
            - "**/internal/treasury/**"
            - "**/internal/contracts/**"
            - "**/internal/version/**"
            - "**/internal/node/**"
            - "!$test"
          deny:
            - { pkg: github.com/kestrel-perps/kestrel/internal/store, desc: shared code imports no role }
            - { pkg: github.com/kestrel-perps/kestrel/internal/executor, desc: shared code imports no role }
            - { pkg: github.com/kestrel-perps/kestrel/internal/signer, desc: shared code imports no role }
            - { pkg: github.com/kestrel-perps/kestrel/internal/cli, desc: shared code imports no role }
        types:
          files:
            - "**/internal/order/**"
            - "**/internal/wire/**"
            - "**/internal/chain/**"
            - "**/internal/policy/**"
            - "**/internal/treasury/**"
            - "**/internal/contracts/**"
            - "**/internal/version/**"
            - "!$test"
          deny:
            - { pkg: github.com/kestrel-perps/kestrel/internal/node, desc: types and rules do no I/O }
        store:
          files: ["**/internal/store/**", "!$test"]
          deny:
            - { pkg: github.com/kestrel-perps/kestrel/internal/executor, desc: roles meet only through wire }
            - { pkg: github.com/kestrel-perps/kestrel/internal/signer, desc: roles meet only through wire }
            - { pkg: github.com/kestrel-perps/kestrel/internal/cli, desc: commands build on the roles }
        executor:
          files: ["**/internal/executor/**", "!$test"]
          deny:
            - { pkg: github.com/kestrel-perps/kestrel/internal/store, desc: roles meet only through wire }
            - { pkg: github.com/kestrel-perps/kestrel/internal/signer, desc: roles meet only through wire }
            - { pkg: github.com/kestrel-perps/kestrel/internal/cli, desc: commands build on the roles }
        signer:
          files: ["**/internal/signer/**", "!$test"]
          deny:
            - { pkg: github.com/kestrel-perps/kestrel/internal/store, desc: roles meet only through wire }
            - { pkg: github.com/kestrel-perps/kestrel/internal/executor, desc: roles meet only through wire }
            - { pkg: github.com/kestrel-perps/kestrel/internal/cli, desc: commands build on the roles }
        # The store's layers, from the top. Only the process, in internal/store itself, may import them all.
        dispatch:
          files: ["**/internal/store/dispatch/**", "!$test"]
          list-mode: lax
          deny:
            - { pkg: github.com/kestrel-perps/kestrel/internal/store, desc: a layer of the store imports only those below it }
          allow:
            - github.com/kestrel-perps/kestrel/internal/store/schedule
            - github.com/kestrel-perps/kestrel/internal/store/blocked
            - github.com/kestrel-perps/kestrel/internal/store/ledger
            - github.com/kestrel-perps/kestrel/internal/store/clock
            - github.com/kestrel-perps/kestrel/internal/store/prefetch
        backup:
          files: ["**/internal/store/backup/**", "!$test"]
          list-mode: lax
          deny:
            - { pkg: github.com/kestrel-perps/kestrel/internal/store, desc: a layer of the store imports only those below it }
          allow:
            - github.com/kestrel-perps/kestrel/internal/store/ledger
            - github.com/kestrel-perps/kestrel/internal/store/replica
        schedule:
          files: ["**/internal/store/schedule/**", "!$test"]
          list-mode: lax
          deny:
            - { pkg: github.com/kestrel-perps/kestrel/internal/store, desc: a layer of the store imports only those below it }
          allow:
            - github.com/kestrel-perps/kestrel/internal/store/ledger
            - github.com/kestrel-perps/kestrel/internal/store/prefetch
        ledger:
          files: ["**/internal/store/ledger/**", "**/internal/store/blocked/**", "**/internal/store/clock/**", "**/internal/store/prefetch/**", "!$test"]
          list-mode: lax
          deny:
            - { pkg: github.com/kestrel-perps/kestrel/internal/store, desc: a layer of the store imports only those below it }
          allow:
            - github.com/kestrel-perps/kestrel/internal/store/ledger/keyindex
            - github.com/kestrel-perps/kestrel/internal/store/ledger/subject
            - github.com/kestrel-perps/kestrel/internal/store/prefetch
        replica:
          files: ["**/internal/store/replica/**", "!$test"]
          list-mode: lax
          deny:
            - { pkg: github.com/kestrel-perps/kestrel/internal/store, desc: a layer of the store imports only those below it }
          allow:
            - github.com/kestrel-perps/kestrel/internal/store/replica
        # A core decides. Its shell does the I/O and passes in the time. The list is repeated for forbidigo, below.
        cores:
          files:
            - "**/internal/order/*.go"
            - "**/internal/wire/*.go"
            - "**/internal/policy/*.go"
            - "**/internal/treasury/*.go"
            - "**/internal/chain/**"
            - "**/internal/store/ledger/**"
            - "**/internal/store/clock/*.go"
            - "**/internal/store/prefetch/*.go"
            - "**/internal/store/dispatch/*.go"
            - "**/internal/store/schedule/*.go"
            - "**/internal/store/blocked/*.go"
            - "**/internal/store/replica/consensus/*.go"
            - "**/internal/executor/lane/*.go"
            - "**/internal/executor/slot/*.go"
            - "**/internal/executor/check/*.go"
            - "**/internal/executor/follow/*.go"
            - "**/internal/executor/watch/*.go"
            - "!$test"
          list-mode: strict
          allow:
            - bytes
            - cmp
            - container/list
            - context
            - crypto/sha256
            - encoding
            - errors
            - fmt
            - hash
            - io$
            - iter
            - log
            - maps
            - math
            - reflect
            - slices
            - sort
            - strconv
            - strings
            - sync
            - time
            - unicode
            - github.com/cespare/xxhash
            - github.com/ethereum/go-ethereum/common
            - github.com/ethereum/go-ethereum/core/types
            - github.com/ethereum/go-ethereum/crypto
            - github.com/ethereum/go-ethereum/params
            - github.com/ethereum/go-ethereum/rlp
            - github.com/holiman/uint256
            - github.com/tidwall/btree
            - github.com/tinylib/msgp
            - go.etcd.io/raft
            - google.golang.org/protobuf
            - github.com/kestrel-perps/kestrel/internal/order
            - github.com/kestrel-perps/kestrel/internal/wire
            - github.com/kestrel-perps/kestrel/internal/chain
            - github.com/kestrel-perps/kestrel/internal/policy
            - github.com/kestrel-perps/kestrel/internal/treasury
            - github.com/kestrel-perps/kestrel/internal/contracts
            - github.com/kestrel-perps/kestrel/internal/version
            - github.com/kestrel-perps/kestrel/internal/store/ledger
            - github.com/kestrel-perps/kestrel/internal/store/clock
            - github.com/kestrel-perps/kestrel/internal/store/prefetch
            - github.com/kestrel-perps/kestrel/internal/store/schedule
            - github.com/kestrel-perps/kestrel/internal/store/blocked
            - github.com/kestrel-perps/kestrel/internal/executor/check
            - github.com/kestrel-perps/kestrel/internal/executor/slot
            # The leader takes types from these. It opens nothing through them.
            - github.com/kestrel-perps/kestrel/internal/node/config
            - github.com/kestrel-perps/kestrel/internal/node/failpoint
            - github.com/kestrel-perps/kestrel/internal/node/pki
            - github.com/kestrel-perps/kestrel/internal/node/warning
            - github.com/kestrel-perps/kestrel/internal/node/witness
        client:
          files: ["**/client/*.go", "!$test"]
          deny:
            - { pkg: github.com/kestrel-perps/kestrel/internal, desc: the public client stands alone }
        judges:
          files: ["**/internal/lab/simchain/**", "**/internal/lab/audit/**", "**/internal/lab/soak/{judge,chains,members,record,watches}.go", "**/internal/lab/stops/**", "**/internal/lab/perps/**", "**/internal/lab/carried/**", "**/internal/lab/market/**", "**/internal/lab/ideal/**", "!$test"]
          list-mode: lax
          deny:
            - { pkg: github.com/kestrel-perps/kestrel/internal, desc: the simulator and the audit share no logic with what they judge }
          allow:
            - github.com/kestrel-perps/kestrel/internal/node/ops
            - github.com/kestrel-perps/kestrel/internal/lab/perps
            - github.com/kestrel-perps/kestrel/internal/lab/stops
            - github.com/kestrel-perps/kestrel/internal/lab/carried
            - github.com/kestrel-perps/kestrel/internal/lab/market
            - github.com/kestrel-perps/kestrel/internal/lab/simchain
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$|^context\.With(Timeout|Deadline)|^failpoint\.Wall$
          msg: a core reads no clock; it is given the time
        - pattern: ^rand\.(N|Int.*|Uint.*|Float.*|Perm|Shuffle)$
          msg: a core draws only from a seeded source
    gocognit:
      min-complexity: 30
    misspell:
      ignore-rules: [cancelled, cancelling]
  exclusions:
    generated: strict
    paths: [node_modules]
    rules:
      - linters: [forbidigo]
        path-except: ^internal/(order|wire|policy|treasury|chain|store/(ledger|clock|dispatch|schedule|blocked|replica/consensus)|executor/(lane|slot|check|follow|watch))/
      - linters: [forbidigo]
        path: _test\.go$
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/kestrel-perps/kestrel]
