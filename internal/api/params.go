package api

import (
	"bytes"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// A request that changes anything is refused for a parameter or a field that its route does not know. Its sender may
// count on that one, as on a dry_run in the wrong place. But a collector drops the points of a post that gets 400, and the servers
// that it was made for ignore what they do not know.

// changeParams has the parameters that a route knows in such a request, beside those of a token. Other routes know none.
var changeParams = map[string][]string{
	"POST /write":                    lineParams,
	"POST /api/v2/write":             lineParams,
	"POST " + writePathV3:            slices.Concat(lineParams, []string{"accept_partial"}),
	"POST /api/v1/write":             databaseParams,
	"POST /api/v1/bulk":              slices.Concat(databaseParams, []string{"baton"}),
	"POST /api/v1/admin/replace":     {"dry_run", "start", "end", "unchanged_since", "same_points", "baton", "reason"},
	"POST /api/v1/admin/baton":       {"take", "renew", "return"},
	"POST /api/v1/admin/move-spared": {"baton"},
	"POST /api/v1/admin/backup":      {"cluster_id"},
	"POST /api/v1/admin/standby":     {"era"},
	"DELETE /api/v1/boards/{id}":     {"version"},
}

var (
	collectorPaths = []string{"/write", "/api/v2/write", writePathV3, "/api/v1/write"}
	// Not even those may ignore one that would have kept points out.
	conditionParams = []string{"dry_run", "baton", "accept_partial"}

	tokenParams = []string{"u", "p"}
	// Influx's clients send the last four, which ask for nothing that a write would lack.
	databaseParams = []string{"db", "bucket", "rp", "org", "orgID", "consistency", "no_sync"}
	lineParams     = slices.Concat([]string{"precision", "strings"}, databaseParams)
)

// knownParams parses the query string of a change to a route. A pair that cannot be read is an error too.
func knownParams(route string, r *http.Request) (url.Values, error) {
	params, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, badField("query string", "%v", err)
	}
	known := changeParams[r.Method+" "+route]
	for name, values := range params {
		switch {
		case slices.Contains(tokenParams, name):
		case slices.Contains(collectorPaths, route) && !slices.Contains(known, name) && !slices.Contains(conditionParams, name):
		case known == nil:
			return nil, badField("query string", "%.32q is not known there: this request takes no parameters, and any settings go in its JSON body", name)
		case !slices.Contains(known, name):
			return nil, badField("query string", "%.32q is not one of %s", name, strings.Join(known, ", "))
		case slices.ContainsFunc(values, func(value string) bool { return value != values[0] }):
			return nil, badField(name, "it needs one value")
		}
	}
	return params, nil
}

// strictly checks the parameters of a route's changes. A reader's POST is none, and a write's are left to writeParams.
func strictly(needs role, serve handler) handler {
	return func(w *response, r *http.Request) error {
		if needs == admin && r.Method == http.MethodPost || r.Method == http.MethodPut || r.Method == http.MethodDelete {
			route := w.route
			if needs == admin { // Config.Admin has many paths
				route = r.URL.Path
			}
			if _, err := knownParams(route, r); err != nil {
				return err
			}
		}
		return serve(w, r)
	}
}

// readNoFields refuses a body with any field, for a change that takes none.
func (s *server) readNoFields(w *response, r *http.Request) error {
	const mostBytes = 1 << 10
	if r.ContentLength == 0 {
		return nil
	}
	in, err := s.openRaw(w, r, mostBytes)
	if err != nil {
		return err
	}
	defer in.close()
	text, err := io.ReadAll(in)
	if err != nil || len(bytes.TrimSpace(text)) == 0 {
		return orBadRequest(err, "body")
	}
	return decodeStrictly(text, &struct{}{}, "body")
}

// DecodeBody is for the handlers in a Config. It takes one JSON value, with only the fields of dst.
func DecodeBody(text []byte, dst any) error { return decodeStrictly(text, dst, "body") }
