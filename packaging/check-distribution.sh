#!/usr/bin/env bash
# Starts a cluster from the unpacked archive, and uses it from a Maven project that has only the client artifact.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
# shellcheck source=bin/find-jdk.sh
source bin/find-jdk.sh

archive=$(packaging/build-archive.sh)
work_directory=$(mktemp -d)
export XDG_CACHE_HOME=$work_directory/cache
postrider=$work_directory/bin/postrider
trap '"$postrider" cluster stop --data-dir "$work_directory/cluster" || true; rm -rf "$work_directory"' EXIT
tar -C "$work_directory" --strip-components 1 -xzf "$archive"

for page in "$work_directory"/*.md "$work_directory"/docs/*.md; do
  while read -r target; do
    [[ -e ${page%/*}/$target ]] || { echo "the archive lacks $target, to which $page links" >&2 && exit 1; }
  done < <(grep -oP '\]\(\K[^)#:]+(?=[)#])' "$page")
done

# A jar that remains from an earlier release must not reach the class path.
mkdir -p "$work_directory/stale/io/postrider/cli"
echo invalid >"$work_directory/stale/io/postrider/cli/Main.class"
"$JAVA_HOME/bin/jar" --create --file "$work_directory/lib/postrider-cli-0.0.0.jar" -C "$work_directory/stale" io
"$postrider" --version >/dev/null

# A private repository keeps the unreleased artifacts out of the user's own.
run_maven() { mvn -B -q "-Dmaven.repo.local=$PWD/target/client-repository" "$@"; }
run_maven -Dquick -Dmaven.test.skip -Dmaven.main.skip -pl client -am install
cp -R packaging/client-example "$work_directory"
run_maven -f "$work_directory/client-example" compile dependency:build-classpath -Dmdep.outputFile=class-path.txt
class_path=$(<"$work_directory/client-example/class-path.txt")
if tr : '\n' <<<"$class_path" | grep -E 'org/graalvm|io/postrider/postrider-(core|replication|script|server)'; then
  echo "the client artifact depends on the server libraries above" >&2
  exit 1
fi

# This JDK leaves an incomplete last line in each class list, as a killed training JVM can.
mkdir -p "$work_directory/jdk/bin"
ln -s "$JAVA_HOME/release" "$work_directory/jdk"
ln -s "$JAVA_HOME/bin/javac" "$work_directory/jdk/bin"
cat >"$work_directory/jdk/bin/java" <<EOF
#!/usr/bin/env bash
"$JAVA_HOME/bin/java" "\$@" || exit
if [[ \$* == *TrainingRun* ]]; then
  for list in "$work_directory"/lib/archive.*/*.classes; do printf '@lambda-pr' >>"\$list"; done
fi
EOF
chmod +x "$work_directory/jdk/bin/java"
JAVA_HOME=$work_directory/jdk "$postrider" prepare

# Nodes must accept the class archive even after a copy has changed the times of the jars.
touch "$work_directory"/lib/*.jar
POSTRIDER_NODE_JAVA_OPTIONS=-Xshare:on "$postrider" cluster start --data-dir "$work_directory/cluster"
output=$("$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED \
  -cp "$work_directory/client-example/target/classes:$class_path" example.SumReadings "$work_directory/cluster/operator.json")
if [[ $output != '{sum=42}' ]]; then
  echo "the client example printed '$output'; expected '{sum=42}'" >&2
  exit 1
fi

# The agent reports the missing mailbox only after it has spooled the line and asked the cluster.
echo line >"$work_directory/console.log"
coproc agent {
  exec "$postrider" agent --cluster "$work_directory/cluster/device.json" --spool-dir "$work_directory/spool" \
    --follow "$work_directory/console.log=missing" 2>&1
}
agent_pid=$!
exec {agent_output}<&"${agent[0]}"
timeout 60 grep -q MAILBOX_NOT_FOUND <&"$agent_output" || { kill "$agent_pid" && exit 1; }
kill -KILL "$agent_pid"
grep -q netty-codec-mqtt "$work_directory/lib/jars.list"
echo "distribution: 1 passed, 0 failed"
