package backups

import (
	"cmp"
	"errors"
	"log/slog"
	"strings"
)

//go:generate go tool msgp -file location.go -o location_gen.go -io=false -tests=false
//msgp:vartuple Location Points

// Location is a directory or a place in an S3 store. It prints without its credentials.
type Location struct {
	URL      string `json:"url"` // file:///DIR or s3://BUCKET/PREFIX
	Endpoint string `json:"endpoint,omitempty"`
	Region   string `json:"region,omitempty"`

	KeyID  string `json:"access_key_id,omitempty"`
	Secret string `json:"secret_access_key,omitempty"`
	Token  string `json:"session_token,omitempty"`

	Addressing string `json:"addressing,omitempty"` // where a request names the bucket: auto, path or virtual
}

func (l Location) String() string { return l.URL }

// LogValue implements slog.LogValuer.
func (l Location) LogValue() slog.Value { return slog.StringValue(l.URL) }

// WithEnvironment fills in what an S3 location lacks from the variables that AWS's own tools read, and one of ours.
func (l Location) WithEnvironment(getenv func(string) string) Location {
	l.Endpoint = cmp.Or(l.Endpoint, getenv("AWS_ENDPOINT_URL_S3"), getenv("AWS_ENDPOINT_URL"))
	l.Region = cmp.Or(l.Region, getenv("AWS_REGION"), getenv("AWS_DEFAULT_REGION"))
	l.Addressing = cmp.Or(l.Addressing, getenv("SHARDLINE_S3_ADDRESSING"))
	if l.KeyID == "" {
		l.KeyID, l.Secret, l.Token = getenv("AWS_ACCESS_KEY_ID"), getenv("AWS_SECRET_ACCESS_KEY"), getenv("AWS_SESSION_TOKEN")
	}
	return l
}

// WithNodeEnvironment is WithEnvironment for a location that a request has named. A node's own credentials go only to
// the endpoint of its own settings.
func (l Location) WithNodeEnvironment(getenv func(string) string) (Location, error) {
	own, filled := Location{}.WithEnvironment(getenv), l.WithEnvironment(getenv)
	if l.KeyID != "" || own.KeyID == "" || strings.TrimSuffix(filled.Endpoint, "/") == strings.TrimSuffix(own.Endpoint, "/") {
		return filled, nil
	}
	if !strings.HasPrefix(strings.ToLower(l.URL), "s3:") {
		return l, nil
	}
	return l, errors.New("a node's own S3 credentials go only to its own AWS_ENDPOINT_URL: send credentials with the endpoint, or set it on the nodes")
}

// Points counts what became of the points that a restore wrote.
type Points struct {
	Restored  int64 `json:"restored"`
	Present   int64 `json:"present"`   // they were stored already
	Different int64 `json:"different"` // their times have other values, which stay
	TooOld    int64 `json:"too_old"`
	NoRoom    int64 `json:"no_room"`
}

// Add adds to the counts.
func (p *Points) Add(more Points) {
	p.Restored += more.Restored
	p.Present += more.Present
	p.Different += more.Different
	p.TooOld += more.TooOld
	p.NoRoom += more.NoRoom
}
