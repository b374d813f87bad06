# Three commands named the wrong cause

Found by an independent tester (a model). Fixed.

| command | symptom | fix | test |
| --- | --- | --- | --- |
| `client add --offline --groups` with another group for a substation | It asked the cells, and blamed the network. | It refuses at once. | `GridcastCommandTest.offlineAdditionToAnotherGroupAsksNoCell` |
| `group move` to another cell of a stopped fleet | It waited 126 s, and blamed the network. | It checks the directory's placement first. | `GridcastCommandTest.moveToAnotherCellIsRefusedWithoutAskingIt` |
| `read` with another application | `grid format version=77, expected 1` | `GridClient` names the cause for every call. | `CommandWaitTest.readNamesAnotherApplicationAsTheCause` |
