package store

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// maxAnswerBytes is far above a page of a listing, which has 1,000 keys of at most 1 KiB.
const maxAnswerBytes = 16 << 20

// strictTransport fails a request whose answer is not S3's answer to it. The library would take any well-formed 200 for
// an empty listing, any 404 for a missing object and any 403 for a wrong key, though a proxy on the way may have made them up.
type strictTransport struct {
	next      http.RoundTripper
	patience  time.Duration // see answerPatience
	sawMarker atomic.Bool   // a delete has only hidden its object
}

func (t *strictTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.Header.Get("If-None-Match") != "" { // MinIO drops the connection after a refusal, without saying so
		req = req.Clone(req.Context())
		req.Close = true
	}
	resp, err := t.next.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	resp.Body = watchedBody{resp.Body, t.patience}
	if req.Method == http.MethodDelete && resp.Header.Get("X-Amz-Delete-Marker") == "true" {
		t.sawMarker.Store(true)
	}
	if !isFinal(resp.StatusCode) || isObject(req, resp) {
		return resp, nil
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxAnswerBytes))
	if err != nil {
		return nil, err
	}
	if !isAnswer(req, resp.StatusCode, body) {
		return nil, fmt.Errorf("the answer is not from an S3 server: %s %.200q", resp.Status, body)
	}
	passed := *resp
	passed.Body = io.NopCloser(bytes.NewReader(body))
	return &passed, nil
}

// isFinal reports whether an answer with a status would be acted on, and not tried again.
func isFinal(status int) bool {
	return status == http.StatusOK || status == http.StatusNotFound || slices.Contains(lastingStatus, status)
}

// isObject reports whether an answer carries an object, and not a page about one. No object of ours is XML or HTML.
func isObject(req *http.Request, resp *http.Response) bool {
	kind := resp.Header.Get("Content-Type")
	return req.Method == http.MethodGet && req.URL.RawQuery == "" && resp.StatusCode == http.StatusOK &&
		(resp.Header.Get("ETag") != "" || !strings.Contains(kind, "xml") && !strings.Contains(kind, "html"))
}

// isAnswer judges the body of a final answer that carries no object.
func isAnswer(req *http.Request, status int, body []byte) bool {
	var doc struct {
		XMLName     xml.Name
		Code        string
		IsTruncated *bool
	}
	if xml.Unmarshal(body, &doc) != nil {
		doc.XMLName.Local = ""
	}
	switch root, query := doc.XMLName.Local, req.URL.Query(); {
	case status != http.StatusOK:
		return root == "Error" && doc.Code != ""
	case req.Method != http.MethodGet:
		return len(bytes.TrimSpace(body)) == 0
	case query.Has("list-type"):
		return root == "ListBucketResult" && doc.IsTruncated != nil
	default: // a bucket's setting, whose root differs between servers
		return len(query) > 0 && !slices.Contains([]string{"", "Error", "html"}, root)
	}
}
