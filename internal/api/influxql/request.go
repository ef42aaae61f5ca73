package influxql

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	ql "github.com/influxdata/influxql"
)

// epochUnits maps the epoch parameter to the unit of times in the answer. Zero means RFC 3339.
var epochUnits = map[string]time.Duration{
	"": 0, "rfc3339": 0, "n": time.Nanosecond, "ns": time.Nanosecond,
	"u": time.Microsecond, "µ": time.Microsecond, "us": time.Microsecond,
	"ms": time.Millisecond, "s": time.Second, "m": time.Minute, "h": time.Hour,
}

// request is a query that has been read and priced.
type request struct {
	text   string
	params map[string]any
	unit   time.Duration
	bytes  int64 // that parsing it takes
}

func readRequest(r *http.Request) (req request, err error) {
	if err := r.ParseForm(); err != nil {
		return req, fmt.Errorf("read the request: %w", err)
	}
	if req.text = r.FormValue("q"); len(req.text) > maxQueryBytes {
		return req, fmt.Errorf("the query is %d bytes long, and the limit is %d", len(req.text), maxQueryBytes)
	}
	var ok bool
	if req.unit, ok = epochUnits[r.FormValue("epoch")]; !ok {
		return req, fmt.Errorf("epoch %q is not one of ns, u, ms, s, m and h", r.FormValue("epoch"))
	}
	if params := r.FormValue("params"); params != "" {
		decoder := json.NewDecoder(strings.NewReader(params))
		decoder.UseNumber()
		if err := decoder.Decode(&req.params); err != nil {
			return req, fmt.Errorf("params is not a JSON object: %w", err)
		}
	}
	req.bytes, err = price(req.text, req.params)
	return req, err
}

func (req *request) parse() (*ql.Query, error) {
	parser := ql.NewParser(strings.NewReader(req.text))
	parser.SetParams(req.params)
	query, err := parser.ParseQuery()
	switch {
	case err != nil:
		return nil, fmt.Errorf("error parsing query: %w", err)
	case len(query.Statements) == 0:
		return nil, fmt.Errorf("missing required parameter %q", "q")
	case len(query.Statements) > maxStatements:
		return nil, fmt.Errorf("the query has %d statements, and the limit is %d", len(query.Statements), maxStatements)
	}
	return query, nil
}
