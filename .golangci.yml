version: "2"

run:
  timeout: 45m # CI runs it at a low priority, beside the tests
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bidichk
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - gocheckcompilerdirectives
    - makezero
    - nilnesserr
    - nolintlint
    - reassign
    - unconvert
    - wastedassign
  settings:
    depguard:
      # Each layer imports only those before it. Tests, and their helpers in folders named *test, may use any.
      rules:
        below-model:
          files: ["**/internal/{base}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/shardline/shardline/internal/model, desc: it is a later layer}]
        below-format:
          files: ["**/internal/{base,model}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/shardline/shardline/internal/format, desc: it is a later layer}]
        below-sampling:
          files: ["**/internal/{base,model,format}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/shardline/shardline/internal/sampling, desc: it is a later layer}]
        below-net:
          files: ["**/internal/{base,model,format,sampling}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/shardline/shardline/internal/net, desc: it is a later layer}]
        below-admission:
          files: ["**/internal/{base,model,format,sampling,net}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/shardline/shardline/internal/admission, desc: it is a later layer}]
        below-replication:
          files: ["**/internal/{base,model,format,sampling,net,admission}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/shardline/shardline/internal/replication, desc: it is a later layer}]
        below-membership:
          files: ["**/internal/{base,model,format,sampling,net,admission,replication}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/shardline/shardline/internal/membership, desc: it is a later layer}]
        below-storage:
          files: ["**/internal/{base,model,format,sampling,net,admission,replication,membership}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/shardline/shardline/internal/storage, desc: it is a later layer}]
        below-query:
          files: ["**/internal/{base,model,format,sampling,net,admission,replication,membership,storage}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/shardline/shardline/internal/query, desc: it is a later layer}]
        below-gateway:
          files: ["**/internal/{base,model,format,sampling,net,admission,replication,membership,storage,query}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/shardline/shardline/internal/gateway, desc: it is a later layer}]
        below-backup:
          files: ["**/internal/{base,model,format,sampling,net,admission,replication,membership,storage,query,gateway}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/shardline/shardline/internal/backup, desc: it is a later layer}]
        below-api:
          files: ["**/internal/{base,model,format,sampling,net,admission,replication,membership,storage,query,gateway,backup}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/shardline/shardline/internal/api, desc: it is a later layer}]
        below-sql:
          files: ["**/internal/{base,model,format,sampling,net,admission,replication,membership,storage,query,gateway,backup,api}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/shardline/shardline/internal/sql, desc: it is a later layer}]
        below-rules:
          files: ["**/internal/{base,model,format,sampling,net,admission,replication,membership,storage,query,gateway,backup,api}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/shardline/shardline/internal/rules, desc: it is a later layer}]
        below-node:
          files: ["**/internal/{base,model,format,sampling,net,admission,replication,membership,storage,query,gateway,backup,api,rules,sql}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/shardline/shardline/internal/node, desc: it is a later layer}]
        below-tools:
          files: ["**/internal/{base,model,format,sampling,net,admission,replication,membership,storage,query,gateway,backup,api,rules,sql,node}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/shardline/shardline/internal/tools, desc: it is a later layer}]
        below-sim:
          files: ["**/internal/{base,model,format,sampling,net,admission,replication,membership,storage,query,gateway,backup,api,rules,sql,node,tools}/**", "!$test", "!**/*test/*"]
          deny: [{pkg: github.com/shardline/shardline/internal/sim, desc: it is a later layer}]
    errcheck:
      # Closing a file that was written must be checked; these never lose data.
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
        - (io.ReadCloser).Close
        - (net.Conn).Close
        - (net.Listener).Close
    errorlint:
      errorf: false
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    generated: strict
    paths:
      - node_modules
    rules:
      - linters: [errcheck]
        source: ^\s*defer .*\.Close\(\)

formatters:
  enable:
    - gofmt
  exclusions:
    generated: strict
    paths:
      - node_modules

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
