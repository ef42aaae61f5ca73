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
		Kind  string `json:"pandas_type"`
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

// zonedColumns returns those whose times had a zone in the frame.
func (f pandasFrame) zonedColumns() (names []string) {
	for _, column := range f.Columns {
		if column.Kind == "datetimetz" {
			names = append(names, column.Field)
		}
	}
	return names
}

// arrowTypes is what a file's Arrow schema says, and Parquet's own types cannot.
type arrowTypes struct {
	durations map[string]int // the decimals of a second that each such column counts
	zoned     []string       // the columns of times that are in UTC, even as INT96
}

func readArrowTypes(file *parquet.File) (arrowTypes, error) {
	text, stated := file.Lookup("ARROW:schema")
	if !stated {
		return arrowTypes{}, nil
	}
	schema, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return arrowTypes{}, fmt.Errorf("its Arrow schema: %w", err)
	}
	return arrowTypes{arrowio.DurationFields(schema), arrowio.ZonedFields(schema)}, nil
}

func spellSeconds(decimals int) func(parquet.Value) string {
	return func(v parquet.Value) string { return fmt.Sprintf("%de%d", v.Int64(), -decimals) }
}
