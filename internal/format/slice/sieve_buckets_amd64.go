//go:build !purego

package slice

import "github.com/shardline/shardline/internal/base/vector"

// guess has the assembler told where the fields of a vector.Guess are.
type guess vector.Guess //nolint:unused // by assembly

// addBucketsAsm is AddBuckets, but it also stops at the page's last whole block, and at an uneven block that lasts for
// weeks.
//
//go:noescape
func addBucketsAsm(p *SievePage, guesses *vector.Guess, marks *Mark, ranks *int, n, shift, limit, least int) (made int)
