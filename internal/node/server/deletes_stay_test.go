package server_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// The proxy passes the write on only when its sender has given up, and has deleted whatever it may have stored.
// It then has the same bytes, at the same moment, as a correction, which must be stored.
func TestAWriteThatAProxyHeldComesAfterADelete(t *testing.T) {
	url, held := start(t, 1).URLs()[0], make(chan string, 1)
	eventually(t, func() error {
		_, err := post(url+"/write", "m other=1 5", http.StatusNoContent)
		return err
	})
	sending, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		held <- string(body)
		giveUp()
		<-r.Context().Done()
	}))
	defer proxy.Close()
	request, err := http.NewRequestWithContext(sending, http.MethodPost, proxy.URL+"/write", strings.NewReader("m power=1 5"))
	check(t, err)
	if answer, err := http.DefaultClient.Do(request); err == nil {
		check(t, errors.Join(answer.Body.Close(), errors.New("the write was answered")))
	}
	_, err = post(url+"/api/v1/admin/delete", `{"series":["power"]}`, http.StatusOK)
	check(t, err)
	body := <-held
	eventually(t, func() error { // a node that is busy or starting has decided nothing
		answer, err := http.Post(url+"/write", "text/plain", strings.NewReader(body))
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		if answer.StatusCode >= http.StatusInternalServerError || answer.StatusCode == http.StatusTooManyRequests {
			return errors.New(answer.Status)
		}
		return nil
	})

	left, err := post(url+"/api/v1/admin/delete", `{"series":["power"],"dry_run":true}`, http.StatusOK)
	check(t, err)
	if !bytes.Contains(left, []byte(`"points":1`)) {
		t.Errorf("after the write, a dry run finds %s", left)
	}
}
