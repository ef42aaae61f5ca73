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

	"github.com/shardline/shardline/internal/base/knownbug"
)

// The proxy passes the write on only when its sender has given up, and has deleted whatever it may have stored.
func TestAWriteThatAProxyHeldUndoesNoDelete(t *testing.T) {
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
	eventually(t, func() error { // a refusal would be right, but a node that is busy or starting has decided nothing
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
	var broken error
	if bytes.Contains(left, []byte(`"points":1`)) {
		broken = errors.New("its point was stored after the delete")
	}
	knownbug.Expect(t, "k9_write_lands_after_delete", broken)
}
