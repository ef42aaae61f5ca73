# shellcheck shell=bash
# mutant NAME FILE_UNDER_INTERNAL OLD_TEXT NEW_TEXT PACKAGE [GO_TEST_FLAGS...]
mutant known-bug-gone base/knownbug/knownbug.go 'broken == nil' 'false' ./internal/base/knownbug -run WhileItsBugShows
