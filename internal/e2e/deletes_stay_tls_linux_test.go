package e2e

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
)

// restartWithTLS returns a node's new process ID, and what a client needs to trust it.
func (s *site) restartWithTLS(node int) (pid int, _ *tls.Config) {
	model := httptest.NewTLSServer(nil)
	defer model.Close()
	save := func(kind string, data []byte) string {
		return s.save(kind, string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: data})))
	}
	pair, argv := model.TLS.Certificates[0], s.Nodes()[node].Argv
	flags := []string{"--tls-cert", save("CERTIFICATE", pair.Certificate[0]), "--tls-key", save("PRIVATE KEY", must(x509.MarshalPKCS8PrivateKey(pair.PrivateKey)))}
	s.KillNode(node)
	cmd := s.command(argv[0], slices.Concat(argv[1:], flags)...)
	s.check(cmd.Start())
	s.t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	s.await("ready node", time.Minute, func() bool {
		answer, err := model.Client().Get(strings.Replace(s.URLs()[node], "http", "https", 1) + "/ready")
		return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
	})
	return cmd.Process.Pid, model.Client().Transport.(*http.Transport).TLSClientConfig
}

// TLS closes with bytes, which tell when a post had come at the latest. Half of the posts come after the delete.
func TestADeleteKeepsOutJustTheEarlierPostsOverTLS(t *testing.T) {
	const paused, devices = 1, 20
	s := newSite(t, 3)
	pid, trust := s.restartWithTLS(paused)
	conns := make([]*tls.Conn, devices)
	post := func(i int, field string) {
		framing := []string{"Content-Length: %d\r\n\r\n%s", "Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n"}[i%2]
		line := fmt.Sprintf("m,turbine=T%d %s=1 1", i, field)
		must(fmt.Fprintf(conns[i], "POST /write HTTP/1.1\r\nHost: 127.0.0.1\r\n"+framing, len(line), line))
	}
	for i := range conns {
		conns[i] = must(tls.Dial("tcp", strings.TrimPrefix(s.URLs()[paused], "http://"), trust))
		post(i, "other")
		answer, err := http.ReadResponse(bufio.NewReader(conns[i]), nil)
		s.check(err)
		s.check(answer.Body.Close())
	}
	s.check(syscall.Kill(pid, syscall.SIGSTOP))
	must(syscall.Wait4(pid, nil, syscall.WUNTRACED, nil))
	postAndClose := func(from, to int) {
		for i := from; i < to; i++ {
			post(i, "power")
			s.check(conns[i].CloseWrite())
			s.check(conns[i].NetConn().(*net.TCPConn).CloseWrite())
		}
	}
	postAndClose(0, devices/2)
	time.Sleep(5 * time.Second) // Telegraf's timeout
	others := must(client.New(client.Config{URLs: slices.Delete(slices.Clone(s.URLs()), paused, paused+1)}))
	must(others.Delete(t.Context(), client.Deletion{Selectors: []string{"power"}}))
	postAndClose(devices/2, devices)
	s.check(syscall.Kill(pid, syscall.SIGCONT))
	for _, conn := range conns {
		s.wantText(string(must(io.ReadAll(conn))), "HTTP/1.1 ")
		_ = conn.Close()
	}
	s.wantOnlyPowerOf(others, `power{turbine=~"T1."}`, devices/2)
}

// Both senders give up after the delete. The node's kernel then has the same record of each, though only one had posted before it.
func TestAPostWhoseTLSCloseComesAfterADeleteIsStoredInDoubt(t *testing.T) {
	const paused = 1
	s := newSite(t, 3)
	pid, trust := s.restartWithTLS(paused)
	post := func(conn *tls.Conn, line string) {
		must(fmt.Fprintf(conn, "POST /write HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: %d\r\n\r\n%s", len(line), line))
	}
	var conns [2]*tls.Conn
	for i := range conns {
		conns[i] = must(tls.Dial("tcp", strings.TrimPrefix(s.URLs()[paused], "http://"), trust))
		post(conns[i], fmt.Sprintf("m,turbine=T%d other=1 1", i))
		answer, err := http.ReadResponse(bufio.NewReader(conns[i]), nil)
		s.check(err)
		s.check(answer.Body.Close())
	}
	s.check(syscall.Kill(pid, syscall.SIGSTOP))
	must(syscall.Wait4(pid, nil, syscall.WUNTRACED, nil))
	post(conns[0], "m,turbine=T0 power=1 1")
	time.Sleep(5 * time.Second)
	others := must(client.New(client.Config{URLs: slices.Delete(slices.Clone(s.URLs()), paused, paused+1)}))
	must(others.Delete(t.Context(), client.Deletion{Selectors: []string{"power"}}))
	post(conns[1], "m,turbine=T1 power=1 1")
	time.Sleep(500 * time.Millisecond)
	for _, conn := range conns {
		s.check(conn.CloseWrite())
		s.check(conn.NetConn().(*net.TCPConn).CloseWrite())
	}
	s.check(syscall.Kill(pid, syscall.SIGCONT))
	for _, conn := range conns {
		s.wantText(string(must(io.ReadAll(conn))), "HTTP/1.1 ")
		_ = conn.Close()
	}
	s.await("the correction, and the post that passes for one", time.Minute, func() bool { return s.pointsOf(others, "power") == 2 })
}
