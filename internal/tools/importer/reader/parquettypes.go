package reader

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/shardline/shardline/internal/api/arrowio"
)

// opaqueType says what a column holds, if its type is none of those whose meaning a cell keeps.
func opaqueType(typ parquet.Type) string {
	switch logicalType(typ).(type) {
	case *format.StringType, *format.EnumType, *format.JsonType, *format.UUIDType, *format.NullType,
		*format.IntType, *format.DecimalType, *format.DateType, *format.TimeType, *format.TimestampType:
		return ""
	case nil:
		if typ.Kind() != parquet.FixedLenByteArray {
			return ""
		}
		// The library does not pass on what such bytes are.
		switch typ.Length() {
		case 2:
			return "float16"
		case 12:
			return "intervals"
		}
		return "raw bytes"
	}
	return "values of the type " + typ.String()
}

// pandasFrame is what pandas says of the data frame that it has written.
type pandasFrame struct {
	Index   []any `json:"index_columns"`
	Columns []struct {
		Field string `json:"field_name"`
		Type  string `json:"numpy_type"`
	} `json:"columns"`
}

func readPandasFrame(file *parquet.File) (frame pandasFrame) {
	text, _ := file.Lookup("pandas")
	_ = json.Unmarshal([]byte(text), &frame) // most files have none
	return frame
}

func (f pandasFrame) indexColumns() (names []string) {
	for _, column := range f.Index {
		if name, ok := column.(string); ok { // a range is described, and not stored
			names = append(names, name)
		}
	}
	return names
}

// opaqueColumns says what each column holds whose integers only pandas gives a meaning.
func (f pandasFrame) opaqueColumns() map[string]string {
	what := map[string]string{}
	for _, column := range f.Columns {
		if strings.HasPrefix(column.Type, "timedelta") {
			what[column.Field] = "durations with no stated unit"
		} else if strings.HasPrefix(column.Type, "period") {
			what[column.Field] = "pandas' periods"
		}
	}
	return what
}

// durationColumns returns the decimals of a second that each column of durations counts. Parquet itself has them as plain integers.
func durationColumns(file *parquet.File) (map[string]int, error) {
	text, stated := file.Lookup("ARROW:schema")
	if !stated {
		return map[string]int{}, nil
	}
	schema, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil, fmt.Errorf("its Arrow schema: %w", err)
	}
	return arrowio.DurationFields(schema), nil
}

func spellSeconds(decimals int) func(parquet.Value) string {
	return func(v parquet.Value) string { return fmt.Sprintf("%de%d", v.Int64(), -decimals) }
}
