//go:build !amd64 || purego

package slice

import "github.com/shardline/shardline/internal/base/vector"

func addBucketsAsm(*SievePage, *vector.Guess, *Mark, *int, int, int, int, int) int { return 0 }
