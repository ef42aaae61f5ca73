package influxql

import (
	"fmt"
	"slices"
	"strings"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

const (
	maxFields     = 64
	maxDimensions = series.MaxLabels
	maxTerms      = formula.MaxSteps // of one field
	maxDepth      = 512              // of an expression's tree, where each operator of a chain is a level
	maxBrackets   = 8192
	// The parser takes about so much for a byte of text, and so much stack for a bracket.
	textBytes, bracketBytes = 128, 2048
	// A term of an expression takes about termBytes.
	termBytes, maxExpansionBytes = 64, 32 << 20
)

// price returns about the memory that parsing a query takes, and refuses one whose brackets, patterns or parameters would take too
// much. It must come before the parser, which recurses at each bracket and compiles each pattern as it meets it.
//
// Only the parser can tell a pattern from a division or a comment, so all that lies between two slashes is priced,
// and each $ is taken for the costliest parameter.
func price(query string, params map[string]any) (bytes int64, err error) {
	brackets := strings.Count(query, "(") - strings.Count(query, `\(`)
	if brackets > maxBrackets {
		return 0, fmt.Errorf("the query has %d opening parentheses, and the limit is %d", brackets, maxBrackets)
	}
	var costliest int64
	for _, param := range params {
		var one selector.Budget
		value := ql.BindValue(param)
		err := one.Add(int64(len(value.Value())))
		if err == nil && value.TokenType() == ql.REGEX {
			err = one.AddPattern(value.Value())
		}
		if err != nil {
			return 0, err
		}
		costliest = max(costliest, one.Bytes())
	}
	var all selector.Budget
	err = all.Add(costliest * int64(strings.Count(query, "$")))
	for from, i := -1, 0; i < len(query) && err == nil; i++ {
		if query[i] != '/' || i > 0 && query[i-1] == '\\' {
			continue
		}
		if from >= 0 {
			err = all.AddPattern(asScanned(query[from:i]))
		}
		from = i + 1
	}
	return all.Bytes() + int64(len(query)*textBytes+brackets*bracketBytes), err
}

// depthOf returns the levels of an expression, or a few more than maxDepth if it has more.
func depthOf(e ql.Expr) int {
	depth := 0
	for level := []ql.Expr{e}; len(level) > 0 && depth <= maxDepth; depth++ {
		var below []ql.Expr
		for _, e := range level {
			switch e := e.(type) {
			case *ql.BinaryExpr:
				below = append(below, e.LHS, e.RHS)
			case *ql.ParenExpr:
				below = append(below, e.Expr)
			case *ql.Call:
				below = append(below, e.Args...)
			}
		}
		level = below
	}
	return depth
}

// asScanned returns a pattern as the parser will compile it. What is malformed before that may be sound, and costly, after.
func asScanned(pattern string) string {
	return strings.ReplaceAll(string([]rune(pattern)), `\/`, "/")
}

// checkShape refuses a SELECT whose lists would multiply the work for each series or row too much.
func checkShape(st *ql.SelectStatement) error {
	switch {
	case len(st.Fields) > maxFields:
		return refuse("SELECT has %d fields, and the limit is %d", len(st.Fields), maxFields)
	case len(st.Dimensions) > maxDimensions:
		return refuse("GROUP BY has %d items, and the limit is %d", len(st.Dimensions), maxDimensions)
	}
	if slices.ContainsFunc(st.Dimensions, func(d *ql.Dimension) bool { return depthOf(d.Expr) > maxDepth }) {
		return refuse("an item of GROUP BY nests over %d deep", maxDepth)
	}
	for _, f := range st.Fields {
		if terms, _ := measureField(f); terms > maxTerms {
			return refuse("a field of SELECT has %d terms and operators, and the limit is %d", terms, maxTerms)
		}
	}
	return nil
}

// checkExpansion must come before RewriteFields, which copies an item with a wildcard or pattern for each name.
func checkExpansion(st *ql.SelectStatement, known schema) error {
	bytes := 0
	for _, f := range st.Fields {
		if terms, expands := measureField(f); expands {
			bytes += ((terms+1)*termBytes + len(f.Name())) * (len(known.fields) + len(known.tags))
		}
	}
	for _, d := range st.Dimensions {
		if expandsToNames(d.Expr) {
			bytes += 2 * termBytes * len(known.tags)
		}
	}
	if bytes > maxExpansionBytes {
		return refuse("over %d fields and %d tag keys, the wildcards and patterns would expand too far: use fewer, or name the fields",
			len(known.fields), len(known.tags))
	}
	return nil
}

func measureField(f *ql.Field) (terms int, expands bool) {
	ql.WalkFunc(f.Expr, func(n ql.Node) {
		terms++
		expands = expands || expandsToNames(n)
	})
	return terms, expands
}

func expandsToNames(n ql.Node) bool {
	switch n.(type) {
	case *ql.Wildcard, *ql.RegexLiteral:
		return true
	}
	return false
}
