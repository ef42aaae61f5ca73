# shellcheck shell=bash
# Requests that must be refused, and then change nothing.
mutant param-unknown api/params.go 'case slices.Contains(tokenParams, name):' 'case true:' ./internal/api -run WithAnUnknownParameter
mutant field-unwanted api/params.go 'r.ContentLength == 0' 'true' ./internal/api -run ThatTakesNoFields
mutant field-of-other-action model/backups/fields.go 'if field.given &&' 'if false &&' ./internal/e2e -run ChangeIgnoresASetting
mutant refused-replacement-bars storage/home/replace.go 'if len(deleted) > 0 &&' 'if false &&' ./internal/sim/promises -run ThatErasesNothing
mutant replace-no-bar storage/state/replace.go 'if len(e.Barred) > 0 {' 'if false {' ./internal/sim/promises -run AnErasureKeepsOutJust
mutant refused-delete-bars storage/home/erase.go 'full == nil ||' 'true ||' ./internal/storage/home -run ThatFindsNoMemory
