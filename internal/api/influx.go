package api

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/api/lineproto"
	"github.com/shardline/shardline/internal/model/series"
)

const writePathV3 = "/api/v3/write_lp"

// linePaths take line protocol.
var linePaths = []string{"/write", "/api/v2/write", writePathV3}

// writeParams parses the query string.
func writeParams(r *http.Request) (params url.Values, database series.Database, err error) {
	params, err = knownParams(r.URL.Path, r)
	if err != nil {
		return nil, database, err
	}
	db, bucket := params.Get("db"), params.Get("bucket")
	if db != "" && bucket != "" && db != bucket {
		return nil, database, badField("bucket", "it differs from db: give one of them")
	}
	database, err = series.ParseDatabase(cmp.Or(db, bucket), params.Get("rp"))
	return params, database, orBadRequest(err, "db or bucket")
}

// lineOptions are the settings of a write in line protocol.
type lineOptions struct {
	lineproto.Options

	allOrNone bool // store nothing if the parser refuses anything
}

// lineOptionsOf leaves out the scope and the time.
func (s *server) lineOptionsOf(r *http.Request) (lineOptions, error) {
	params, database, err := writeParams(r)
	if err != nil {
		return lineOptions{}, err
	}
	opts := lineOptions{Options: lineproto.Options{Database: database}}
	precision := params.Get("precision")
	if r.URL.Path == writePathV3 {
		partial, err := strconv.ParseBool(cmp.Or(params.Get("accept_partial"), "true"))
		if err != nil {
			return opts, badField("accept_partial", "it must be true or false")
		}
		precision, opts.allOrNone = cmp.Or(precision, "auto"), !partial
	}
	opts.Precision, err = lineproto.ParsePrecision(precision)
	if err != nil {
		return opts, badField("precision", "%v", err)
	}
	// Telegraf's v1 output can add only a header, its v3 output only a parameter, and Home Assistant neither.
	switch choice := cmp.Or(params.Get("strings"), r.Header.Get("X-Shardline-Strings"), s.Strings, "store"); choice {
	case "store":
		opts.StoresStrings = func() bool { return true }
		return opts, nil
	case "skip", "refuse":
		opts.SkipStrings = choice == "skip"
		return opts, nil
	default:
		return opts, badField("strings", "%.32q is not one of store, skip and refuse", choice)
	}
}

// Telegraf's v1 output and influxdb-java decide whether to send a batch again by phrases in the error's text.
// An error may quote a user's text, so it loses every such phrase, and a final one then gains finalPhrase.
const finalPhrase = "unable to parse"

var influxPhrases = strings.NewReplacer(
	finalPhrase, "cannot parse", "partial write", "incomplete write", "retention policy not found", "no such retention",
	"points beyond retention policy", "points past retention", "hinted handoff queue not empty", "queue not empty",
	"database not found", "no such database", "field type conflict", "conflict of types", "authorization failed", "not authorized",
	"username required", "no username", "to write to database", "to write to the database")

// forInflux words the errors of a write so that Influx's clients repeat it only if that can help.
func forInflux(serve handler) handler {
	return func(w *response, r *http.Request) error {
		err := serve(w, r)
		if f, ok := errors.AsType[*failure](err); ok && f.status < http.StatusInternalServerError {
			final := *f
			final.Message = finalPhrase + " or store: " + influxPhrases.Replace(f.Message)
			return &final
		}
		return err
	}
}
