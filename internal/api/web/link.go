package web

import (
	"net/url"
	"strconv"
	"strings"
	"time"
)

// View is a dashboard that a link can open.
type View struct {
	Panels   []string      // each a selector, or several joined by ";"
	From, To string        // integer ns, RFC 3339 or now-1h; empty means the last hour
	Live     time.Duration // how often to refresh, in whole seconds; 0 means never
}

// Link returns the address at which the node at baseURL shows v.
func Link(baseURL string, v View) string {
	pairs := url.Values{"panel": v.Panels}
	if v.From != "" {
		pairs.Set("from", v.From)
	}
	if v.To != "" {
		pairs.Set("to", v.To)
	}
	if v.Live >= time.Second {
		pairs.Set("live", strconv.Itoa(int(v.Live/time.Second)))
	}
	return strings.TrimRight(baseURL, "/") + "/#" + pairs.Encode()
}
