package store

import (
	"cmp"
	"net/netip"
	"net/url"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	// plainHTTPVariable lets keys and points leave the machine without TLS.
	plainHTTPVariable = "SHARDLINE_PLAIN_HTTP"
)

// parseEndpoint refuses an endpoint that is off loopback and has no TLS, unless the environment allows that.
// It looks up no name, since the answer could change.
func parseEndpoint(text string, getenv func(string) string) (*url.URL, error) {
	endpoint, err := url.Parse(cmp.Or(text, defaultEndpoint))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" ||
		endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, cluster.Errorf(cluster.BadRequest, "the S3 endpoint is written https://HOST:PORT or http://HOST:PORT")
	}
	allowed, _ := strconv.ParseBool(getenv(plainHTTPVariable)) // any other text allows nothing
	if endpoint.Scheme == "http" && !isLoopback(endpoint.Hostname()) && !allowed {
		return nil, cluster.Errorf(cluster.BadRequest,
			"the S3 endpoint http://%.100s would carry points and credentials in the clear: use https://, "+
				"or on a network that you trust set %s=true on every node", endpoint.Host, plainHTTPVariable)
	}
	return endpoint, nil
}

func isLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && address.IsLoopback()
}
