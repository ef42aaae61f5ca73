package function

import "github.com/shardline/shardline/internal/sql/tree"

// Signatures returns the built-in functions by name.
func Signatures() map[string][]*tree.Function { return builtIn() }

var IsOperator = isOperator
