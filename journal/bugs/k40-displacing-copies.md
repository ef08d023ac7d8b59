# Two copies of a node displaced each other for ever

| | |
|---|---|
| Found by | An earlier check by a model |
| Symptom | Under service managers, each restart superseded the other process. |
| Cause | A superseded process exited and remembered nothing. |
| Fix | It leaves a file `superseded`, and no node starts on a directory that has one. |
| Test | `CopiedClusterTest.supersededOriginalDoesNotStartAgain` |
| Cost | An operator who keeps the superseded directory must delete that file, as the error says. |
