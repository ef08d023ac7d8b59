# shellcheck shell=bash
# Sourced by the scripts in this directory. Exports JAVA_HOME for a JDK 25, or exits.

is_jdk_25() {
  [[ -x $1/bin/javac && -r $1/release && $(<"$1/release") == *JAVA_VERSION=\"25[.\"]* ]]
}

export_java_home() {
  local candidate
  for candidate in "${JAVA_HOME:-}" "$(readlink -f "$(command -v java)" 2>/dev/null || true)" \
    /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    ~/.sdkman/candidates/java/* ~/.jdks/* {~,}/Library/Java/JavaVirtualMachines/*/Contents/Home \
    {/opt/homebrew,/usr/local}/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    candidate=${candidate%/bin/java}
    if is_jdk_25 "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  echo "postrider: no JDK 25 found; install one from https://adoptium.net and set JAVA_HOME" >&2
  exit 1
}

export_java_home
