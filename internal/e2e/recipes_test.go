package e2e

import (
	"bufio"
	"bytes"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const recipesPage = "../../docs/manual/recipes.md"

var fillRecipes = flag.Bool("fill-recipes", false, "write what the commands of docs/manual/recipes.md print into its empty text blocks")

var (
	// A step is code, and perhaps what it prints, in which "..." stands for anything.
	recipeStep = regexp.MustCompile("(?ms)^```(sh|python)\n(.*?)^```\n(?:(```text\n)(.*?)^```\n)?")
	// A step of just this line starts a cluster, which runs until the page ends.
	clusterStep  = regexp.MustCompile(`^shardline (?:demo|up) .*--port (\d+).*\n$`)
	pythonImport = regexp.MustCompile(`(?m)^(?:import|from) .*\n`)
	localAddress = regexp.MustCompile(`(?:localhost|127\.0\.0\.1):(\d+)`)
)

// reader follows the recipes in one directory. What a step exports lasts until its recipe ends.
type reader struct {
	page      *testing.T
	dir       string
	addresses map[string]string // by the port that the page names
}

func TestRecipesPrintWhatTheManualShows(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"bash", "curl", "jq"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	r := reader{page: t, dir: t.TempDir(), addresses: map[string]string{}}
	if err := os.Symlink(binary, filepath.Join(r.dir, "shardline")); err != nil {
		t.Fatal(err)
	}
	recipes := strings.Split(string(must(os.ReadFile(recipesPage))), "\n## ")
	r.follow(t, recipes[0])
	for i := 1; i < len(recipes); i++ {
		heading, _, _ := strings.Cut(recipes[i], "\n")
		t.Run(heading, func(t *testing.T) { recipes[i] = r.follow(t, recipes[i]) })
	}
	if *fillRecipes {
		if err := os.WriteFile(recipesPage, []byte(strings.Join(recipes, "\n## ")), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

// follow runs a recipe's steps, and returns it with its empty answers filled in.
func (r *reader) follow(t *testing.T, recipe string) string {
	exports := filepath.Join(t.TempDir(), "exports")
	return recipeStep.ReplaceAllStringFunc(recipe, func(step string) string {
		parts := recipeStep.FindStringSubmatch(step)
		language, code, shown, want := parts[1], r.readdress(t, parts[2]), parts[3] != "", parts[4]
		if port := clusterStep.FindStringSubmatch(code); port != nil {
			r.addresses[port[1]] = r.startCluster(t, r.shell(exports, "exec "+strings.Replace(code, "--port "+port[1], "--port 0", 1)))
			return step
		}
		cmd := r.shell(exports, code)
		if language == "python" {
			python := pythonWithArrow(t)
			if out, err := exec.Command(python, "-c", strings.Join(pythonImport.FindAllString(code, -1), "")).CombinedOutput(); err != nil {
				t.Skipf("PYTHON lacks a package: %s", out)
			}
			cmd = r.shell(exports, `"$1" -c "$2"`, python, code)
		}
		var problems bytes.Buffer
		cmd.Stderr = &problems
		out, err := cmd.Output()
		got := regexp.MustCompile(`[ \r]+\n`).ReplaceAllString(strings.TrimRight(string(out), "\n")+"\n", "\n")
		pattern := strings.ReplaceAll(regexp.QuoteMeta(r.readdress(t, want)), `\.\.\.`, ".*")
		switch {
		case err != nil:
			t.Fatalf("%s%v: %s%s", code, err, got, &problems)
		case shown && want == "" && *fillRecipes:
			return strings.TrimSuffix(step, "```\n") + got + "```\n"
		case shown && !regexp.MustCompile("(?s)^"+pattern+"$").MatchString(got):
			t.Errorf("%sprinted:\n%s%sand the manual shows:\n%s", code, got, &problems, want)
		}
		return step
	})
}

// readdress puts the real addresses of the clusters in place of the page's.
func (r *reader) readdress(t *testing.T, text string) string {
	return localAddress.ReplaceAllStringFunc(text, func(address string) string {
		actual, started := r.addresses[localAddress.FindStringSubmatch(address)[1]]
		if !started {
			t.Fatalf("no step has started a cluster at %s", address)
		}
		return actual
	})
}

func (r *reader) shell(exports, code string, args ...string) *exec.Cmd {
	script := `touch "$0"; . "$0"; trap 'export -p > "$0"' EXIT` + "\n" + code
	cmd := exec.Command("bash", append([]string{"-e", "-o", "pipefail", "-c", script, exports}, args...)...)
	cmd.Dir = r.dir
	cmd.Env = append(os.Environ(), "PATH="+r.dir+":"+os.Getenv("PATH"), "SHARDLINE_URL=http://"+r.addresses["8400"])
	return cmd
}

// startCluster returns the address that the command prints when it is ready.
func (r *reader) startCluster(t *testing.T, cmd *exec.Cmd) string {
	lines := bufio.NewScanner(must(cmd.StdoutPipe()))
	cmd.Stderr = cmd.Stdout
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	r.page.Cleanup(func() {
		_ = cmd.Process.Signal(os.Interrupt) // Wait says why it has ended
		if err := cmd.Wait(); err != nil {
			r.page.Errorf("%s: %v", cmd, err)
		}
	})
	for lines.Scan() {
		t.Log(lines.Text())
		if address := localAddress.FindString(lines.Text()); address != "" {
			return address
		}
	}
	t.Fatalf("%s printed no address", cmd)
	return ""
}
