# Files as they arrive

Four faults of 0.1.0 had one cause: it took its files, and its caller's environment, to be as its own tests left them.

## Modes and syncs

Events were stored at 0644, and a bundle that had been copied and never synced was empty after a power cut. A `umask` in the
launcher would have been one line, but misses a node in another program's JVM and every existing folder. So files get their mode
when they are created, and a node tightens and syncs what it finds before it opens its store. The data folder is synced too: one
restored from a copy has the same fault as a bundle, with acknowledged events on top of it.

- Opening a file to sync it drops the process's POSIX locks on it, so the pid file and the folder's lock are left out.
- `chmod 700` on whatever `data` names would, for root and `data = /tmp`, break the machine. A sticky folder is left alone.
- A volume that another user owns cannot be tightened. Refusing to start would make an upgrade an outage, so it is an alarm.

## Remarks

`data = data  # the fast disk` made a folder of that name. Reading the remark as one is what people expect, but by itself it is
the same fault again: a node that has run on the odd folder would come up empty after the upgrade. So it is refused while the odd
folder exists. `~/data`, `$HOME/data`, `data ; fast` and stray quotation marks are of the same kind, and are refused unless that
exact path exists or is quoted.

## Native libraries

Netty and the crypto provider copied their native code to the temporary folder at each start. Pointing them at another folder
only moves the question, since a home or a state folder may be `noexec` or read-only too. The tarball now has them unpacked,
beside a launcher that is evidently allowed to run. They also stay in the jar, for programs that put it on their class path.
