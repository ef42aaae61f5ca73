# shellcheck shell=bash
# What keeps one refusal from costing other points.
mutant bulk-halves ../client/bulk_divide.go '!= http.StatusRequestEntityTooLarge' '!= http.StatusTeapot' ./internal/e2e -run ASmallNodeImports
mutant bulk-inexact api/bulk.go 'errors.Is(err, arrowio.ErrInexact)' 'false' ./internal/api -run OnlyItsInexactInteger
mutant line-base64 api/lineproto/parser.go 'mayBeStray && mayHideLine' 'mayBeStray' ./internal/api/lineproto
