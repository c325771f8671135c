// A fault proxy for an S3 store. Each node has a port of its own, so that a rule can single it out.
//
//	POST /rule (JSON)    add a rule          DELETE /rule?id=    remove it
//	GET  /hit?id=        the node that a `once` rule struck, or -1
//	GET  /line?id=       the request that it struck
//	GET  /who?id=        the node that began that lease, or -1
//	GET  /lag            since the last call: how many requests the store had, and how many took it over half a second
//	GET  /counts         how often each action was taken
//
// Every conditional PUT that wins a slot of a lease or a ledger is written to the -wins file.
package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand"
	"net/http"
	"os"
	"regexp"
	"sort"
	"strconv"
	"sync"
	"time"
)

type rule struct {
	ID       string
	Nodes    []int   // empty: all
	Match    string  // on "METHOD /path?query"
	Contains string  // in the request's body
	Chance   float64 // of each matching request
	Action   string
	Secs     float64
	Status   int
	Body     *string // of a refusal, in place of S3's
	Headers  map[string]string // set on a refusal, or on the reply of the action `headers`; empty text removes one
	First    bool // no later rule goes before it
	Once     bool
	re       *regexp.Regexp
}

type reply struct {
	status int
	header http.Header
	body   []byte
	at     time.Time
}

var (
	mu       sync.Mutex
	rules    []*rule
	hits     = map[string]int{}
	lines    = map[string]string{}
	leases   = map[string]int{}
	lag      = map[string]int{}
	counts   = map[string]int{}
	listings = map[string]*reply{}
	wins     *os.File
	upstream string
	client   = &http.Transport{MaxIdleConnsPerHost: 512, DisableCompression: true, ResponseHeaderTimeout: time.Minute}
	slots    = regexp.MustCompile(`/(nodes|_delta_log)/`)
	lease    = regexp.MustCompile(`^PUT .*/nodes/(\w+)/0+$`)
	codes    = map[int]string{403: "AccessDenied", 404: "NoSuchBucket", 409: "ConditionalRequestConflict", 500: "InternalError", 503: "SlowDown"}
)

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
func now() float64                    { return float64(time.Now().UnixMicro()) / 1e6 }

// pick gives the first rule that strikes this request.
func pick(node int, line string, body []byte) rule {
	mu.Lock()
	defer mu.Unlock()
	counts["requests"]++
	if m := lease.FindStringSubmatch(line); m != nil && !bytes.Contains(body, []byte("fence")) {
		leases[m[1]] = node
	}
	for _, r := range rules {
		mine := len(r.Nodes) == 0
		for _, n := range r.Nodes {
			mine = mine || n == node
		}
		if _, spent := hits[r.ID]; spent || !mine || !r.re.MatchString(line) || !bytes.Contains(body, []byte(r.Contains)) || rand.Float64() >= r.Chance {
			continue
		}
		if r.Once {
			hits[r.ID], lines[r.ID] = node, line
		}
		counts[r.Action]++
		return *r
	}
	return rule{}
}

// forward sends the request on, whether or not its sender still listens. Nil means that the store gave no whole reply.
func forward(node int, r *http.Request, body []byte) *reply {
	out, _ := http.NewRequest(r.Method, upstream+r.RequestURI, bytes.NewReader(body))
	out.Header, out.Host = r.Header.Clone(), r.Host
	sent := now()
	res, err := client.RoundTrip(out)
	var data []byte
	if err == nil {
		data, err = io.ReadAll(res.Body)
		res.Body.Close()
	}
	mu.Lock()
	lag["requests"]++
	if now()-sent > 0.5 {
		lag["slow"]++
	}
	mu.Unlock()
	if r.Header.Get("If-None-Match") == "*" && slots.MatchString(r.URL.Path) && (err != nil || res.StatusCode == 200) {
		entry := map[string]any{"sent": sent, "done": now(), "node": node, "key": r.URL.Path, "sure": err == nil,
			"hash": fmt.Sprintf("%.8x", sha256.Sum256(body)), "head": string(body[:min(len(body), 3000)])}
		line, _ := json.Marshal(entry)
		wins.Write(append(line, '\n'))
	}
	if err != nil {
		return nil
	}
	return &reply{res.StatusCode, res.Header, data, time.Now()}
}

// stale gives an earlier reply to the same listing, if there is one of at most that age.
func stale(uri string, fresh *reply, age time.Duration) *reply {
	mu.Lock()
	defer mu.Unlock()
	if old := listings[uri]; old != nil && time.Since(old.at) < age {
		header := old.header.Clone()
		header.Set("Date", fresh.header.Get("Date"))
		return &reply{old.status, header, old.body, old.at}
	}
	listings[uri] = fresh
	return fresh
}

func serve(node int, w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	if r.URL.Path == "/portal" { // where a redirect leads
		w.Header().Set("ETag", `"65f1a2b3-39"`)
		io.WriteString(w, "<html><body>Your data allowance has run out.</body></html>")
		return
	}
	f := pick(node, r.Method+" "+r.RequestURI, body)
	hang := func() {
		select {
		case <-r.Context().Done():
		case <-time.After(seconds(f.Secs)):
		}
		panic(http.ErrAbortHandler)
	}
	headers := func() {
		for k, v := range f.Headers {
			if w.Header().Set(k, v); v == "" {
				w.Header()[http.CanonicalHeaderKey(k)] = nil
			}
		}
	}
	refuse := func() {
		headers()
		w.WriteHeader(f.Status)
		if f.Body != nil {
			io.WriteString(w, *f.Body)
			return
		}
		fmt.Fprintf(w, "<Error><Code>%s</Code><Message>injected</Message></Error>", codes[f.Status])
	}
	later := func() { time.AfterFunc(seconds(f.Secs), func() { forward(node, r, body) }) }
	time.Sleep(time.Duration(5+rand.Intn(20)) * time.Millisecond)
	switch f.Action {
	case "drop": // never lands; the connection is silent for Secs, then reset
		hang()
	case "refuse": // never lands
		refuse()
		return
	case "late": // lands after Secs; the sender hears nothing, or an error at once
		later()
		if f.Status == 0 {
			hang()
		}
		refuse()
		return
	case "replay": // lands now, and once more after Secs
		later()
	case "linger": // lands after Secs, unless its sender has gone by then
		select {
		case <-r.Context().Done():
			panic(http.ErrAbortHandler)
		case <-time.After(seconds(f.Secs)):
		}
	case "slow":
		time.Sleep(seconds(f.Secs * (0.5 + rand.Float64())))
	}
	res := forward(node, r, body)
	if res == nil {
		panic(http.ErrAbortHandler)
	}
	switch f.Action {
	case "lose_reply": // has landed; the sender hears nothing, or an error
		if f.Status == 0 {
			hang()
		}
		refuse()
		return
	case "slow_reply":
		time.Sleep(seconds(f.Secs))
	case "stale":
		if res.status == 200 {
			res = stale(r.RequestURI, res, seconds(f.Secs))
		}
	case "all_win": // a store with no put-if-absent
		if res.status == 412 {
			res = &reply{200, http.Header{"Etag": {`"0"`}}, nil, res.at}
		}
	case "flip":
		if res.status < 300 && len(res.body) > 0 {
			res.body[rand.Intn(len(res.body))] ^= 1 << rand.Intn(8)
		}
	}
	for k, v := range res.header {
		w.Header()[k] = v
	}
	if f.Action == "headers" {
		headers()
	}
	if r.Method != "HEAD" && res.status != 204 && res.status != 304 {
		w.Header().Set("Content-Length", strconv.Itoa(len(res.body)))
	}
	w.WriteHeader(res.status)
	if f.Action == "truncate" && len(res.body) > 0 {
		w.Write(res.body[:rand.Intn(len(res.body))])
		w.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}
	w.Write(res.body)
}

func control(w http.ResponseWriter, r *http.Request) {
	mu.Lock()
	defer mu.Unlock()
	id := r.URL.Query().Get("id")
	var answer any
	switch r.Method + " " + r.URL.Path {
	case "POST /rule":
		added := &rule{Chance: 1}
		if err := json.NewDecoder(r.Body).Decode(added); err != nil {
			log.Fatal(err)
		}
		added.re = regexp.MustCompile(added.Match)
		rules = append([]*rule{added}, rules...)
		sort.SliceStable(rules, func(i, j int) bool { return rules[i].First && !rules[j].First })
	case "DELETE /rule":
		var kept []*rule
		for _, old := range rules {
			if old.ID != id {
				kept = append(kept, old)
			}
		}
		rules = kept
		fallthrough
	case "GET /hit":
		answer = -1
		if node, ok := hits[id]; ok {
			answer = node
		}
	case "GET /line":
		answer = lines[id]
	case "GET /who":
		answer = -1
		if node, ok := leases[id]; ok {
			answer = node
		}
	case "GET /lag":
		answer, lag = lag, map[string]int{}
	case "GET /counts":
		answer = counts
	}
	json.NewEncoder(w).Encode(answer)
}

func main() {
	port := flag.Int("port", 0, "the control port; node i has port+1+i")
	nodes := flag.Int("nodes", 1, "")
	path := flag.String("wins", os.DevNull, "")
	flag.StringVar(&upstream, "upstream", "", "")
	flag.Parse()
	var err error
	if wins, err = os.OpenFile(*path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644); err != nil {
		log.Fatal(err)
	}
	listen := func(port int, h http.HandlerFunc) { log.Fatal(http.ListenAndServe(fmt.Sprint("127.0.0.1:", port), h)) }
	for i := range *nodes {
		go listen(*port+1+i, func(w http.ResponseWriter, r *http.Request) { serve(i, w, r) })
	}
	listen(*port, control)
}
