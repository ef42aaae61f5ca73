package influxql

import (
	"strings"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/series"
)

// price refuses a query whose patterns and parameters would take too much memory. It must come before the
// parser, which compiles each pattern as it meets it.
//
// Only the parser can tell a pattern from a division or a comment, so all that lies between two slashes is priced,
// and each $ is taken for the costliest parameter.
func price(query string, params map[string]any) error {
	var costliest int64
	for _, param := range params {
		var one series.Budget
		value := ql.BindValue(param)
		err := one.Add(int64(len(value.Value())))
		if err == nil && value.TokenType() == ql.REGEX {
			err = one.AddPattern(value.Value())
		}
		if err != nil {
			return err
		}
		costliest = max(costliest, one.Bytes())
	}
	var all series.Budget
	err := all.Add(costliest * int64(strings.Count(query, "$")))
	for from, i := -1, 0; i < len(query) && err == nil; i++ {
		if query[i] != '/' || i > 0 && query[i-1] == '\\' {
			continue
		}
		if from >= 0 {
			err = all.AddPattern(query[from:i])
		}
		from = i + 1
	}
	return err
}
