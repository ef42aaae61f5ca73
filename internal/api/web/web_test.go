package web

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"
)

func get(path string, header http.Header) *httptest.ResponseRecorder {
	request := httptest.NewRequest(http.MethodGet, path, nil)
	request.Header = header
	answer := httptest.NewRecorder()
	Handler().ServeHTTP(answer, request)
	return answer
}

func TestEveryFileThatThePageNamesIsServed(t *testing.T) {
	page := get("/", nil)
	if policy := page.Header().Get("Content-Security-Policy"); !strings.HasPrefix(policy, "default-src 'none'") {
		t.Errorf("the page's security policy is %q", policy)
	}
	links := regexp.MustCompile(`(?:src|href)="(?:\./)?([^"]*)"`).FindAllStringSubmatch(page.Body.String(), -1)
	if len(links) < 3 {
		t.Fatalf("the page names %d files, want at least a script, a style sheet and an icon", len(links))
	}
	for _, link := range links {
		if answer := get("/"+link[1], nil); answer.Code != http.StatusOK || answer.Body.Len() == 0 {
			t.Errorf("%s: status %d with %d bytes", link[1], answer.Code, answer.Body.Len())
		}
	}
}

func TestOtherPathsAreNotFound(t *testing.T) {
	for _, path := range []string{"/assets", "/assets/", "/assets/../../web.go", "/api/v1/nothing"} {
		if got := get(path, nil).Code; got != http.StatusNotFound {
			t.Errorf("%s: got status %d, want 404", path, got)
		}
	}
}

func TestTheScriptIsCompressedAndRevalidated(t *testing.T) {
	first := get("/assets/page.js", http.Header{"Accept-Encoding": {"gzip"}})
	if got := first.Header().Get("Content-Encoding"); got != "gzip" {
		t.Errorf("got encoding %q, want gzip", got)
	}
	known := http.Header{"If-None-Match": {first.Header().Get("ETag")}}
	if got := get("/assets/page.js", known).Code; got != http.StatusNotModified {
		t.Errorf("with its own tag: got status %d, want 304", got)
	}
	if got := get("/assets/page.css", known).Code; got != http.StatusOK {
		t.Errorf("with another file's tag: got status %d, want 200", got)
	}
}

func TestLink(t *testing.T) {
	got := Link("http://127.0.0.1:8400/", View{Panels: []Panel{{Text: `a{b="c&d"}`, Formula: "a + 1"}, {Text: "e"}}, From: "now-1d", Live: 5 * time.Second})
	want := "http://127.0.0.1:8400/#panel=a%7Bb%3D%22c%26d%22%7D&formula=a+%2B+1&panel=e&from=now-1d&live=5"
	if got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}
