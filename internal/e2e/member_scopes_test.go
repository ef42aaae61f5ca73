package e2e

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/series"
)

// signOnSite has an identity provider, and user groups that may read and write the series of their own name.
type signOnSite struct {
	*site
	issuer string
	key    *rsa.PrivateKey
}

func newSignOnSite(t *testing.T, nodes int, groups ...string) *signOnSite {
	t.Helper()
	key := must(rsa.GenerateKey(rand.Reader, 2048))
	keys := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "k", Algorithm: oidc.RS256}}}
	provider := httptest.NewServer(keys)
	t.Cleanup(provider.Close)
	keys.SetIssuer(provider.URL)
	s := &signOnSite{newGuardedSite(t, nodes, "--oidc-issuer", provider.URL, "--oidc-client-id", "shardline"), provider.URL, key}
	for _, name := range groups {
		s.asRoot("token", "group", name, "--read", name, "--write", name)
	}
	return s
}

func (s *signOnSite) signIn(user string, groups ...string) string {
	claims := map[string]any{"iss": s.issuer, "aud": "shardline", "sub": user, "exp": time.Now().Add(time.Hour).Unix(), "groups": groups}
	return oidctest.SignIDToken(s.key, "k", oidc.RS256, string(must(json.Marshal(claims))))
}

func (s *signOnSite) as(token string, urls ...string) *client.Client {
	c := must(client.New(client.Config{URLs: urls, Token: token}))
	s.t.Cleanup(c.Close)
	return c
}

func TestAMembersSnapshotIsRefusedOnceTheirScopeChanges(t *testing.T) {
	t.Parallel()
	s := newSignOnSite(t, 2, "north", "south", "west")
	bob := s.signIn("bob", "north", "south", "east")
	read := func(node int, token, snapshot string) (string, error) {
		scope := client.Scope{Selectors: []string{"north", "south"}, Start: client.Nanos(0), End: client.Nanos(9), Snapshot: snapshot}
		answer, err := s.as(token, s.URLs()[node]).Chart(t.Context(), &client.ChartRequest{Scope: scope})
		if err != nil {
			return "", err
		}
		return answer.Snapshot, nil
	}
	for _, c := range []struct {
		change  string
		refused bool
	}{
		{"revoke --group west", false},
		{"group south --read south", false},
		{"group east --read east", true},
		{"group south --read elsewhere", true},
		{"revoke --group south", true},
	} {
		snapshot := must(read(0, bob, ""))
		// He may have signed in anew, and others may be given his snapshot.
		must(read(1, s.signIn("bob", "east", "south", "north"), snapshot))
		must(read(1, s.signIn("ann", "north"), snapshot))
		must(read(1, rootToken, snapshot))
		s.asRoot(strings.Fields("token " + c.change)...)
		for node := range 2 {
			if _, err := read(node, bob, snapshot); c.refused && !errors.Is(err, client.SnapshotExpired) || !c.refused && err != nil {
				t.Errorf("after %s, node %d answered at his snapshot: %v", c.change, node, err)
			}
		}
	}
}

func TestAMembersOpenStreamsEndWithTheirScope(t *testing.T) {
	t.Parallel()
	s := newSignOnSite(t, 1, "x", "kept")
	const points = 800_000 // more than the sockets hold
	stored := client.Points{Series: client.Series{Name: "x"}}
	for i := range points {
		stored.T, stored.V = append(stored.T, int64(i)), append(stored.V, math.Sqrt(float64(i)))
	}
	must(s.as(rootToken, s.URLs()...).WriteBulk(t.Context(), []client.Points{stored}))
	s.asRoot("token", "group", "all", "--read", "{}", "--write", "{}")
	post := func(token, path string, body io.Reader) (*http.Response, error) {
		req := must(http.NewRequestWithContext(t.Context(), http.MethodPost, s.URLs()[0]+path, body))
		req.Header.Set("Authorization", "Bearer "+token)
		req.Header.Set("Accept-Encoding", "identity")
		return http.DefaultClient.Do(req)
	}
	var finishes []func()
	for _, groups := range []string{"x", "x kept", "x all"} {
		ends := groups != "x all"
		token := s.signIn("bob", strings.Fields(groups)...)
		s.check(s.as(token, s.URLs()...).CheckToken(t.Context()))
		export := must(post(token, "/api/v1/export", strings.NewReader(`{"series": ["x"], "end": 800000}`))) //nolint:bodyclose // on the next line
		defer export.Body.Close()
		body, sender := io.Pipe()
		status := make(chan int, 1)
		go func() {
			defer close(status)
			if resp, err := post(token, "/api/v1/bulk", body); err == nil {
				status <- resp.StatusCode
				resp.Body.Close()
			}
		}()
		rows := arrowio.NewWriter(sender, arrowio.Header{})
		s.check(errors.Join(rows.WritePoints(series.Series{Name: "x"}, []int64{points}, []float64{1}), rows.Flush()))
		finishes = append(finishes, func() {
			_ = errors.Join(rows.WritePoints(series.Series{Name: "x"}, []int64{points + 1}, []float64{2}), rows.Close(), sender.Close()) // the node may have hung up
			if got := <-status; (got/100 == 2) == ends {
				t.Errorf("in %s, a bulk write got %d", groups, got)
			}
			if read, err := io.Copy(io.Discard, export.Body); (err == nil) == ends {
				t.Errorf("in %s, an export ended after %d bytes with %v", groups, read, err)
			}
		})
	}
	s.asRoot("token", "revoke", "--group", "x")
	time.Sleep(time.Second) // a stream's scope is checked now and then
	for _, finish := range slices.Backward(finishes) {
		finish()
	}
}

func TestACursorGivesNoRowOfAScopeThatItsUserHasLost(t *testing.T) {
	t.Parallel()
	s := newSignOnSite(t, 1, "north", "south")
	s.wantAnswer(0, rootToken, "POST /write m south=1 1\nm south=2 2", "204")
	a := s.site.signIn(s.startSQL(), "any", s.signIn("bob", "north", "south"))
	a.want("DECLARE c CURSOR WITH HOLD FOR SELECT south FROM m ORDER BY -south DESC; FETCH c", "1")
	s.asRoot("token", "revoke", "--group", "south")
	var broken error
	if rows, err := a.rows("FETCH c"); err == nil {
		broken = fmt.Errorf("the cursor gave %q", rows)
	}
	knownbug.Expect(t, "cursor_keeps_rows_of_a_lost_scope", broken, `the cursor gave \["2"\]`)
}
