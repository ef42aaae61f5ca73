package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const sharedToken = "a-token-for-this-measurement"

// cluster is nodes on this machine's loopback.
type cluster struct {
	dir       string
	addresses []string // for clients, and then for each other
	processes []*exec.Cmd
	tls       *tls.Config // or nil
	cert, key string      // files
	url       string
	client    http.Client
}

// findAddresses asks the system for free ports.
func (c *cluster) findAddresses(ctx context.Context) error {
	for i := range c.addresses {
		l, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		defer l.Close()
		c.addresses[i] = l.Addr().String()
	}
	c.url = "http://" + c.addresses[0]
	return nil
}

// startCluster returns one that must be stopped, also after an error.
func startCluster(ctx context.Context) (c *cluster, err error) {
	c = &cluster{addresses: make([]string, 2**nodes)}
	if err := c.findAddresses(ctx); err != nil {
		return c, err
	}
	if c.dir, err = os.MkdirTemp("", "waysin"); err != nil {
		return c, err
	}
	common := []string{
		*binary, "node", "--seed", strings.Join(c.addresses[*nodes:], ","), "--memory", *memory, "--cores", strconv.Itoa(*cores), "--write-token", sharedToken,
	}
	if *secure {
		if err := c.makeCertificate(ctx); err != nil {
			return c, err
		}
		common = append(common, "--tls-cert", c.cert, "--tls-key", c.key, "--secret", sharedToken+"-and-its-nodes")
	}
	if *victoria != "" {
		return c, c.startVictoria(ctx)
	}
	for i := range *nodes {
		name := fmt.Sprint("n", i)
		own := []string{"--dir", filepath.Join(c.dir, name), "--http", c.addresses[i], "--listen", c.addresses[*nodes+i], "--failure-domain", name}
		if err := c.launch(ctx, slices.Concat(common, own)); err != nil {
			return c, err
		}
	}
	time.Sleep(time.Second)
	if out, err := exec.CommandContext(ctx, *binary, "create", "--nodes", strconv.Itoa(*nodes), "--groups", strconv.Itoa(*groups), "--url", c.url, "--token", sharedToken).CombinedOutput(); err != nil {
		return c, fmt.Errorf("create: %w: %s", err, out)
	}
	time.Sleep(2 * time.Second)
	return c, nil
}

func (c *cluster) launch(ctx context.Context, args []string) error {
	if *cpus != "" {
		args = append([]string{"taskset", "-c", *cpus}, args...)
	}
	node := exec.CommandContext(ctx, args[0], args[1:]...)
	if err := node.Start(); err != nil {
		return err
	}
	c.processes = append(c.processes, node)
	return nil
}

// seal moves all points from memory into files.
func (c *cluster) seal(ctx context.Context) error {
	if *victoria != "" {
		return c.call(ctx, "/snapshot/create", nil, nil)
	}
	return c.call(ctx, "/api/v1/admin/seal", nil, nil)
}

func (c *cluster) makeCertificate(ctx context.Context) error {
	c.cert, c.key = filepath.Join(c.dir, "cert.pem"), filepath.Join(c.dir, "key.pem")
	if err := exec.CommandContext(ctx, "openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=node",
		"-addext", "subjectAltName=IP:127.0.0.1", "-keyout", c.key, "-out", c.cert).Run(); err != nil {
		return err
	}
	pem, err := os.ReadFile(c.cert)
	if err != nil {
		return err
	}
	c.tls, c.url = &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS13}, "https://"+c.addresses[0]
	c.tls.RootCAs.AppendCertsFromPEM(pem)
	c.client.Transport = &http.Transport{TLSClientConfig: c.tls}
	return os.Setenv("SHARDLINE_CA_CERT", c.cert)
}

func (c *cluster) signal(s syscall.Signal) {
	for _, node := range c.processes {
		_ = node.Process.Signal(s) // one that has ended fails the requests
	}
}

func (c *cluster) stop() {
	c.signal(syscall.SIGKILL)
	for _, node := range c.processes {
		_ = node.Wait() // it says that the node was killed
	}
	_ = os.RemoveAll(c.dir)
}

// figures returns the numbers after some text, in a file of each node under /proc.
func (c *cluster) figures(file, after string) (all [][]int64) {
	for _, node := range c.processes {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", node.Process.Pid, file))
		_, rest, _ := strings.Cut(string(text), after)
		var numbers []int64
		for field := range strings.FieldsSeq(rest) {
			n, _ := strconv.ParseInt(field, 10, 64)
			numbers = append(numbers, n)
		}
		all = append(all, numbers)
	}
	return all
}

func (c *cluster) cpu() (sum time.Duration) {
	for _, node := range c.processes {
		var used unix.Timespec
		_ = unix.ClockGettime(int32(^node.Process.Pid<<3|2), &used) // as clock_getcpuclockid names it; a node that has ended fails the requests
		sum += time.Duration(used.Nano())
	}
	return sum
}

func (c *cluster) written() (bytes int64) {
	for _, io := range c.figures("io", "write_bytes:") {
		bytes += io[0]
	}
	return bytes
}

func (c *cluster) peakMemory() (bytes int64) {
	for _, status := range c.figures("status", "VmHWM:") {
		bytes = max(bytes, status[0]<<10)
	}
	return bytes
}

// call posts JSON to the first node. out may be nil.
func (c *cluster) call(ctx context.Context, path string, in, out any) error {
	text, err := json.Marshal(in)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url+path, bytes.NewReader(text))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+sharedToken)
	answer, err := c.client.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if text, err = io.ReadAll(answer.Body); answer.StatusCode >= http.StatusBadRequest {
		return fmt.Errorf("%s: %s", path, text)
	} else if err != nil || out == nil {
		return err
	}
	return json.Unmarshal(text, out)
}
