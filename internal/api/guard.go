package api

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/model/access"
)

// role is what a route needs. A token of the node's own has one, and those before it.
type role int

const (
	probe  role = iota // health checks, which tell nothing of the data
	anyone             // the page's own files
	reader
	writer
	admin
)

func (r role) String() string { return [...]string{"no", "no", "read", "write", "admin"}[r] }

// Tokens are the secrets that clients present. A role has several while one replaces another.
type Tokens struct {
	Read  []string // queries and /metrics
	Write []string // all that, and writes
	Admin []string // all that, and /api/v1/admin/; if there is none, as only loopback allows, Write serves
}

// Guard decides who may make a request. With no tokens, that is every program on this machine, but no foreign web page.
type Guard struct {
	keys    atomic.Pointer[[]key]            // in rising order of role
	keyring atomic.Pointer[accounts.Keyring] // nil until a node runs
	hosts   []string
	origins *http.CrossOriginProtection
}

// key holds a token as its hash, so that a comparison takes the same time whatever the token's length.
type key struct {
	hash [sha256.Size]byte
	role role
}

// NewGuard returns a Guard that, while it has no tokens, takes requests for the given hosts and for loopback only.
func NewGuard(tokens Tokens, hosts []string) *Guard {
	g := &Guard{hosts: hosts, origins: http.NewCrossOriginProtection()}
	g.SetTokens(tokens)
	return g
}

// SetTokens replaces the tokens. Requests in progress go on.
func (g *Guard) SetTokens(tokens Tokens) {
	if len(tokens.Admin) == 0 {
		tokens.Admin = tokens.Write
	}
	var keys []key
	for r, list := range [][]string{reader: tokens.Read, writer: tokens.Write, admin: tokens.Admin} {
		for _, token := range list {
			keys = append(keys, key{sha256.Sum256([]byte(token)), role(r)})
		}
	}
	g.keys.Store(&keys)
}

// HasTokens reports whether requests need any.
func (g *Guard) HasTokens() bool { return len(*g.keys.Load()) > 0 }

// UseKeyring adds the cluster's named tokens, while the node has any of its own.
func (g *Guard) UseKeyring(k *accounts.Keyring) { g.keyring.Store(k) }

// ownCallers are those of the node's own tokens. A route that needs none gets one that may do nothing.
var ownCallers = [...]*access.Caller{
	anyone: access.Nobody,
	reader: {Name: "(read token)", Reads: true},
	writer: {Name: "(write token)", Reads: true, Writes: true},
	admin:  {Name: "(admin token)", Reads: true, Writes: true, IsAdmin: true},
}

// check returns a request's caller, if that has the role. It never waits: see admit.
func (g *Guard) check(r *http.Request, needs role) (*access.Caller, error) {
	return g.decide(r, needs, (*accounts.Keyring).Find)
}

// pass spares a connection that repeats one request most of the check.
type pass struct {
	keys   *[]key
	own    *access.Caller // unless the token is the cluster's
	ticket accounts.Ticket
}

// checkAgain is check for the request and role that the pass is always used with.
func (g *Guard) checkAgain(r *http.Request, needs role, p *pass) (*access.Caller, error) {
	keys, keyring := g.keys.Load(), g.keyring.Load()
	if p.keys == keys {
		if p.own != nil {
			return p.own, nil
		} else if caller := keyring.Redeem(&p.ticket); caller != nil {
			return caller, nil
		}
	}
	caller, err := g.check(r, needs)
	switch {
	case err != nil:
	case !caller.Named:
		*p = pass{keys: keys, own: caller}
	case keyring != nil:
		*p = pass{keys: keys, ticket: keyring.Ticket(tokensOf(r)[0])}
	}
	return caller, err
}

// admit is check, but asks the cluster about a token where that would fail with accounts.ErrUnsure.
func (g *Guard) admit(r *http.Request, needs role) (*access.Caller, error) {
	return g.decide(r, needs, func(k *accounts.Keyring, token string) (*access.Caller, error) {
		return k.Admit(context.WithoutCancel(r.Context()), token) // a sender may leave without waiting
	})
}

// whileValid returns a check for the steps of a request that has no limit of length. It fails once a named token is known to
// have ended, or a member to have lost the role. If the request needs its scope wholly, a loss of some of that ends it too.
func (g *Guard) whileValid(r *http.Request, caller *access.Caller, needs role, wholly bool) func() error {
	const every = 100 * time.Millisecond
	checked := time.Now()
	return func() error {
		if !caller.Named || time.Since(checked) < every {
			return nil
		}
		if accounts.IsMember(caller.Name) {
			left, err := g.keyring.Load().GrantLeft(context.WithoutCancel(r.Context()), caller)
			if err == nil && !keeps(&left, caller.Grant, needs, wholly) {
				return failf(http.StatusForbidden, "%s has lost some of the %s scope with which this request began", caller.Name, needs)
			}
		} else if _, err := g.admit(r, needs); err != nil && asFailure(err).status == http.StatusUnauthorized {
			return asFailure(err)
		}
		checked = time.Now()
		return nil
	}
}

// keeps reports whether what is left of a grant still serves a role.
func keeps(left, had *access.Grant, needs role, wholly bool) bool {
	if left.Admin || needs == admin {
		return left.Admin
	}
	now, then := left.Read, had.Read
	if needs == writer {
		now, then = left.Write, had.Write
	}
	if had.Admin {
		then = []string{"{}"}
	}
	return len(now) > 0 && (!wholly || access.Covers(now, then))
}

type finder func(k *accounts.Keyring, token string) (*access.Caller, error)

func (g *Guard) decide(r *http.Request, needs role, find finder) (*access.Caller, error) {
	keys := *g.keys.Load()
	switch {
	case needs == probe:
		return access.Nobody, nil
	case len(keys) == 0 && !g.answersTo(r.Host):
		// A page can point its own name at this node, and so share its origin.
		return nil, failf(http.StatusForbidden,
			"this node has no tokens, so it answers only to localhost, a loopback address or an --allow-host, and not to %.100q", r.Host)
	case needs == anyone:
		return access.Nobody, nil
	case g.origins.Check(r) != nil:
		return nil, failf(http.StatusForbidden, "a page from another origin may not make this request")
	case len(keys) == 0:
		return access.Unlimited, nil
	}
	c, err := g.identify(tokensOf(r), keys, find)
	if err == nil {
		err = checkRole(c, needs)
	}
	if err != nil {
		return nil, err
	}
	return c, nil
}

func checkRole(c *access.Caller, needs role) error {
	switch {
	case c == access.Nobody:
		return failf(http.StatusUnauthorized, "this request needs a valid %s token: send Authorization: Bearer TOKEN", needs)
	case [...]bool{reader: c.Reads, writer: c.Writes, admin: c.IsAdmin}[needs]:
		return nil
	case c.Named:
		return failf(http.StatusForbidden, "%s has no %s scope", c.Name, needs)
	default:
		return failf(http.StatusForbidden, "this request needs the %s token, and has the %s", needs, strings.Trim(c.Name, "()"))
	}
}

func (g *Guard) identify(tokens []string, keys []key, find finder) (*access.Caller, error) {
	has := anyone
	for _, token := range tokens {
		hash := sha256.Sum256([]byte(token))
		for _, k := range keys {
			has = role(subtle.ConstantTimeSelect(subtle.ConstantTimeCompare(hash[:], k.hash[:]), int(k.role), int(has)))
		}
	}
	switch keyring, token := g.keyring.Load(), tokens[0]; {
	case has != anyone:
	case keyring == nil && (accounts.IsNamed(token) || accounts.IsSigned(token)):
		return nil, errNotJoined // a 401 would have a sender drop its points
	case keyring != nil && keyring.Knows(token):
		return find(keyring, token)
	}
	return ownCallers[has], nil
}

// tokensOf finds what may be the token, in any of the places where Influx's and Prometheus' clients put it.
func tokensOf(r *http.Request) []string {
	if _, password, ok := r.BasicAuth(); ok {
		return []string{password}
	}
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Token") && !strings.EqualFold(scheme, "Bearer") {
		return []string{r.URL.Query().Get("p")}
	}
	token = strings.TrimSpace(token)
	if _, password, ok := strings.Cut(token, ":"); ok { // InfluxDB 1.8's USER:PASSWORD, or a token with a colon
		return []string{password, token}
	}
	return []string{token}
}

// answersTo reports whether a Host header is one that no outside name server controls. A browser always sends one.
func (g *Guard) answersTo(host string) bool {
	same := func(other string) bool { return strings.EqualFold(nameOf(host), nameOf(other)) }
	ip, _ := netip.ParseAddr(nameOf(host))
	return host == "" || ip.IsLoopback() || same("localhost") || slices.ContainsFunc(g.hosts, same)
}

func nameOf(host string) string { return (&url.URL{Host: host}).Hostname() }
