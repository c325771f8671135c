"""Types at `apiary sql` through a terminal. Run by commands.rs, with a node that has a table t."""

import os
import pty
import select
import sys
import termios

UP, CTRL_C, CTRL_D = "\x1b[A", "\x03", "\x04"
PROMPT = "apiary> "


class Shell:
    def __init__(self):
        self.pid, self.terminal = pty.fork()
        if self.pid == 0:
            termios.tcsetwinsize(0, (40, 120))
            os.execv(sys.argv[1], ["apiary", "sql"])
        self.type("", PROMPT)

    def type(self, keys, *expected):
        """Presses the keys, and waits for each expected text in turn."""
        os.write(self.terminal, keys.encode())
        screen = b""
        for text in map(str.encode, expected):
            while text not in screen:
                assert select.select([self.terminal], [], [], 60)[0], (text, screen)
                screen += os.read(self.terminal, 4096)
            screen = screen.split(text, 1)[1]

    def leave(self, keys):
        self.type(keys)
        assert os.waitpid(self.pid, 0)[1] == 0


shell = Shell()
shell.type("\\d t\r", "column_name", PROMPT)
shell.type("SELECT nothing;\r", "error:", PROMPT)
shell.type("SELECT sum(value) FROM range(1000000000000000);\r", "running for", "running for 2s")
shell.type(CTRL_C, "cancelled", PROMPT)
shell.type("INSERT INTO t VALUES (1, 'a'), (2, 'b');\r", "1 row in", PROMPT)
shell.type("SELECT count(*) FROM t a, range(1000000000000000) b WHERE a.n = b.value % a.n;\r", "%, running for", "B read")
shell.type(CTRL_C, "cancelled", PROMPT)
shell.type("SELECT 6 *\r", "-> ")
shell.type("7 AS answer;\r", "42", "1 row in", PROMPT)
shell.leave("\\q\r")

shell = Shell()
shell.type(UP + "\r", "42", "1 row in", PROMPT)
shell.leave(CTRL_D)
