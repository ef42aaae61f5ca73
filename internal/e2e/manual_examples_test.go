package e2e

import (
	"bufio"
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

var fillManual = flag.Bool("fill-manual", false, "write what the commands of docs/manual print into its empty text blocks")

var (
	// A step is code, and perhaps what it prints, in which "..." stands for anything. After the language, "fails" says
	// that it exits with 1 and that its errors are shown, and "eventually" that the reader repeats it until it is so.
	manualStep = regexp.MustCompile("(?ms)^```(sh|python)([a-z ]*)\n(.*?)^```\n(?:(```text\n)(.*?)^```\n)?")
	// A step of just this line starts a cluster, which runs until the page ends or starts another on its port.
	clusterStep  = regexp.MustCompile(`^shardline (?:demo|up) .*--port (\d+00)\b.*\n$`)
	sqlPort      = regexp.MustCompile(`--sql-port (\d+)`)
	pythonImport = regexp.MustCompile(`(?m)^(?:import|from) .*\n`)
	localAddress = regexp.MustCompile(`(?:localhost|127\.0\.0\.1):(\d+)`)
	padding      = regexp.MustCompile(`[ \r]+`)
)

// patientCurl sends a request again after a 503, as the manual tells every client to.
const patientCurl = `curl() { : > answer; command curl --retry 60 --retry-delay 1 -o answer "$@" && cat answer; }`

// reader follows one page of the manual, in a directory of its own.
type reader struct {
	dir   string
	ports map[int]int    // each cluster's real first port, and that for SQL, by the page's
	stops map[int]func() // likewise
}

func TestCommandsPrintWhatTheManualShows(t *testing.T) {
	t.Parallel()
	for _, file := range must(filepath.Glob("../../docs/manual/*.md")) {
		t.Run(strings.TrimSuffix(filepath.Base(file), ".md"), func(t *testing.T) {
			page := string(must(os.ReadFile(file)))
			for _, program := range []string{"bash", "curl", "jq", "awk", "psql"} {
				if _, err := exec.LookPath(program); err != nil && (program == "bash" || strings.Contains(page, program+" -")) {
					t.Skip(err)
				}
			}
			r := reader{dir: t.TempDir(), ports: map[int]int{}, stops: map[int]func(){}}
			if err := os.Symlink(binary, filepath.Join(r.dir, "shardline")); err != nil {
				t.Fatal(err)
			}
			page = manualStep.ReplaceAllStringFunc(page, func(step string) string { return r.follow(t, step) })
			if *fillManual {
				if err := os.WriteFile(file, []byte(page), 0o600); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

// follow runs a step, and returns it with an empty answer filled in.
func (r *reader) follow(t *testing.T, step string) string {
	parts := manualStep.FindStringSubmatch(step)
	language, marks, code, want := parts[1], parts[2], r.readdress(t, parts[3]), r.readdress(t, parts[5])
	fill := *fillManual && parts[4] != "" && want == ""
	if fill || parts[4] == "" {
		want = "..."
	}
	var got string
	if port := clusterStep.FindStringSubmatch(code); port != nil {
		r.startCluster(t, must(strconv.Atoi(port[1])), code)
	} else if language == "sh" {
		got = r.run(t, marks, want, code)
	} else {
		t.Run("python", func(t *testing.T) {
			python := pythonWithArrow(t)
			if out, err := exec.Command(python, "-c", strings.Join(pythonImport.FindAllString(code, -1), "")).CombinedOutput(); err != nil {
				t.Skipf("PYTHON lacks a package: %s", out)
			}
			got = r.run(t, marks, want, `"$1" -c "$2"`, python, code)
		})
	}
	if fill {
		return strings.TrimSuffix(step, "```\n") + strings.TrimRight(got, "\n") + "\n```\n"
	}
	return step
}

// run ends the test unless the code exits and prints as the page says, and returns what it printed.
func (r *reader) run(t *testing.T, marks, want, code string, args ...string) string {
	shown := regexp.MustCompile("(?s)^" + strings.ReplaceAll(regexp.QuoteMeta(unpadded(want)), `\.\.\.`, ".*") + "$")
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	for limit := time.Now().Add(4 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		var out, problems bytes.Buffer
		cmd, status := r.shell(ctx, code, args...), 0
		cmd.Stdout, cmd.Stderr = &out, &problems
		if strings.Contains(marks, "fails") {
			cmd.Stderr, status = &out, 1
		}
		err := cmd.Run()
		if cmd.ProcessState.ExitCode() == status && shown.MatchString(unpadded(out.String())) {
			return out.String()
		}
		if !strings.Contains(marks, "eventually") || time.Now().After(limit) {
			t.Fatalf("%s%s ended with %v, and printed:\n%s%sThe manual shows:\n%s", code, args, err, &out, &problems, want)
		}
	}
}

// unpadded drops the spaces that align columns, whose widths follow the ports.
func unpadded(text string) string {
	return strings.ReplaceAll(padding.ReplaceAllString(strings.TrimSpace(text), " "), " \n", "\n")
}

// readdress puts the nodes' real addresses in place of the page's.
func (r *reader) readdress(t *testing.T, text string) string {
	return localAddress.ReplaceAllStringFunc(text, func(address string) string {
		port := must(strconv.Atoi(localAddress.FindStringSubmatch(address)[1]))
		if real, known := r.ports[port]; known {
			return fmt.Sprint("127.0.0.1:", real)
		}
		first, started := r.ports[port-port%100]
		if !started {
			t.Fatalf("no step has started a cluster at %s", address)
		}
		return fmt.Sprint("127.0.0.1:", first+port%100)
	})
}

// shell is a terminal that has what earlier steps exported, and whose commands go to the page's port 8400 by default.
func (r *reader) shell(ctx context.Context, code string, args ...string) *exec.Cmd {
	script := fmt.Sprintf("touch exports; . ./exports; trap 'export -p > exports' EXIT; export SHARDLINE_URL=127.0.0.1:%d; %s\n%s",
		r.ports[8400], patientCurl, code)
	cmd := exec.CommandContext(ctx, "bash", append([]string{"-e", "-o", "pipefail", "-c", script, "bash"}, args...)...)
	cmd.Dir, cmd.WaitDelay = r.dir, time.Minute
	cmd.Env = append(os.Environ(), "PATH="+r.dir+":"+os.Getenv("PATH"), "SHARDLINE_TIMEOUT=30s")
	return cmd
}

// startCluster runs the code on a free port in place of the page's, and returns when it has printed its address.
func (r *reader) startCluster(t *testing.T, port int, code string) {
	if stop, running := r.stops[port]; running {
		stop()
	}
	awaited := []int{port} // in the order in which their addresses are printed
	if m := sqlPort.FindStringSubmatch(code); m != nil {
		awaited, code = append(awaited, must(strconv.Atoi(m[1]))), strings.Replace(code, m[0], "", 1)
	}
	cmd := r.shell(context.WithoutCancel(t.Context()), "exec "+strings.Replace(code, fmt.Sprint("--port ", port), "--port 0", 1))
	lines := bufio.NewScanner(must(cmd.StdoutPipe()))
	cmd.Stderr = cmd.Stdout
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	r.stops[port] = sync.OnceFunc(func() {
		_ = cmd.Process.Signal(os.Interrupt) // Wait says why it has ended
		if err := cmd.Wait(); err != nil {
			t.Errorf("%s: %v", code, err)
		}
	})
	t.Cleanup(r.stops[port])
	for lines.Scan() {
		t.Log(lines.Text())
		if address := localAddress.FindStringSubmatch(lines.Text()); address != nil {
			r.ports[awaited[0]] = must(strconv.Atoi(address[1]))
			if awaited = awaited[1:]; len(awaited) == 0 {
				return
			}
		}
	}
	t.Fatalf("%s printed no address", code)
}
