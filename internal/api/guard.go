package api

import (
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

// role is what a request may do. Each includes those before it.
type role int

const (
	anyone role = iota
	reader
	writer
	admin
)

func (r role) String() string { return [...]string{"no", "read", "write", "admin"}[r] }

// guard decides who may make a request.
type guard struct {
	keys    []key // in rising order of role
	origins *http.CrossOriginProtection
}

// key holds a token as its hash, so that a comparison takes the same time whatever the token's length.
type key struct {
	hash [sha256.Size]byte
	role role
}

func newGuard(tokens Tokens) *guard {
	g := &guard{origins: http.NewCrossOriginProtection()}
	if tokens.Admin == "" {
		tokens.Admin = tokens.Write
	}
	for r, token := range []string{reader: tokens.Read, writer: tokens.Write, admin: tokens.Admin} {
		if token != "" {
			g.keys = append(g.keys, key{sha256.Sum256([]byte(token)), role(r)})
		}
	}
	return g
}

func (g *guard) check(r *http.Request, needs role) error {
	if needs == anyone {
		return nil
	}
	if g.origins.Check(r) != nil {
		return failf(http.StatusForbidden, "a page from another origin may not make this request")
	}
	if len(g.keys) == 0 {
		// A page can point its own name at this node, and so share its origin.
		if needs > reader && r.Header.Get("Origin") != "" && !isOwnName(r.Host) {
			return failf(http.StatusForbidden, "a browser may change a node that has no tokens only through localhost or its address")
		}
		return nil
	}
	hash, has := sha256.Sum256([]byte(tokenOf(r))), anyone
	for _, k := range g.keys {
		has = role(subtle.ConstantTimeSelect(subtle.ConstantTimeCompare(hash[:], k.hash[:]), int(k.role), int(has)))
	}
	switch {
	case has == anyone:
		return failf(http.StatusUnauthorized, "this request needs a valid %s token: send Authorization: Bearer TOKEN", needs)
	case has < needs:
		return failf(http.StatusForbidden, "this request needs the %s token, and has the %s token", needs, has)
	default:
		return nil
	}
}

// tokenOf finds the token in any of the places where Influx's and Prometheus' clients put it.
func tokenOf(r *http.Request) string {
	if _, password, ok := r.BasicAuth(); ok {
		return password
	}
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if strings.EqualFold(scheme, "Token") || strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	return r.URL.Query().Get("p")
}

// isOwnName reports whether a Host header is one that no outside name server controls.
func isOwnName(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	_, err := netip.ParseAddr(name)
	return err == nil || strings.EqualFold(name, "localhost")
}
