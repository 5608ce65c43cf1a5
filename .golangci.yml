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
          files: ["!$test"]
          deny:
            - { pkg: github.com/kestrel-perps/kestrel/internal/lab/testutil/must, desc: it is for tests }
        client:
          files: ["**/client/*.go", "!$test"]
          deny:
            - { pkg: github.com/kestrel-perps/kestrel/internal, desc: the public client stands alone }
        judges:
          files: ["**/internal/lab/simchain/**", "**/internal/lab/audit/**", "!$test"]
          list-mode: lax
          deny:
            - { pkg: github.com/kestrel-perps/kestrel/internal, desc: the simulator and the audit share no logic with what they judge }
          allow:
            - github.com/kestrel-perps/kestrel/internal/node/ops
            - github.com/kestrel-perps/kestrel/internal/lab/perps
            - github.com/kestrel-perps/kestrel/internal/lab/simchain
    gocognit:
      min-complexity: 30
    misspell:
      ignore-rules: [cancelled, cancelling]
  exclusions:
    generated: strict
    paths: [node_modules]
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/kestrel-perps/kestrel]
