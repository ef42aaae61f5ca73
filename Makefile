# CONTRIBUTING.md explains the targets. Only `install-tools` installs anything.
SHELL := bash
.SHELLFLAGS := -euo pipefail -c

tools := $(or $(XDG_CACHE_HOME),$(HOME)/.cache)/shardline-ci
page := internal/api/web/ui
export PATH := $(tools)/bin:$(PATH)
export PYTHON ?= $(wildcard $(tools)/python/bin/python)

FUZZTIME ?= 10s
SEEDS ?= 1-10000

.PHONY: build install-tools lint lint-go lint-scripts lint-page quick test test-go test-page mixed race \
	generate current cross arm64 fuzz simulate fresh-seeds mutants bench

build:
	go build ./cmd/shardline

install-tools:
	scripts/install-tools.sh

lint: lint-go lint-scripts lint-page

lint-go:
	golangci-lint run ./...
	golangci-lint run --build-tags checked ./internal/base/... ./internal/node/...
	cd experiments && golangci-lint run ./...

lint-scripts:
	git ls-files -z '*.sh' | xargs -0 shellcheck .ci/run
	scripts/mutants.sh --list >/dev/null
	scripts/quick.sh --list >/dev/null
	git ls-files -z '*.py' | xargs -0r pyflakes3
	git ls-files -z '*.mjs' | xargs -0r $(page)/node_modules/.bin/biome lint --error-on-warnings

lint-page:
	npm --prefix $(page) run --silent check

quick:
	scripts/quick.sh

test: test-go test-page

test-go:
	go test -tags checked -timeout 1h $(if $(CORE_SETS),-p 32 -exec $(CURDIR)/scripts/run-test-binary.sh) ./...

test-page:
	scripts/test-page.sh

mixed:
	scripts/mixed-releases.sh

race:
	scripts/race.sh

generate:
	go generate ./...
	go mod tidy
	go mod tidy -C experiments
	npm --prefix $(page) run --silent build

current:
	scripts/current.sh

cross:
	for target in linux/arm64 darwin/amd64 darwin/arm64; do \
		CGO_ENABLED=0 GOOS=$${target%/*} GOARCH=$${target#*/} go build -o /dev/null ./cmd/shardline; \
	done

arm64:
	scripts/fused.sh
	scripts/arm64.sh

fuzz:
	git grep -o '^func Fuzz[A-Za-z0-9]*' -- '*_test.go' | while IFS=: read -r file name; do \
		go test -run '^$$' -fuzz "^$${name#func }\$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 20x "./$${file%/*}" </dev/null; \
	done

simulate:
	SHARDLINE_SEEDS=$(SEEDS) go test -tags checked -timeout 0 -run 'TestSimulation$$' ./internal/sim/promises ./internal/replication/consensus

# The seeds follow from the code, so each change gets new ones, and a run can be repeated.
fresh-seeds:
	first=$$((10000 + 16#$$(git rev-parse HEAD:internal | cut -c-7))); seeds=$$first-$$((first + 199)); echo "seeds $$seeds"; \
	SHARDLINE_SEEDS=$$seeds go test -tags checked -timeout 1h -run '^Test(Simulation|Deletes)$$' ./internal/sim/promises ./internal/replication/consensus

mutants:
	scripts/mutants.sh

bench:
	go run ./cmd/shardline bench --fleet mixed --devices 4 --history 1d
