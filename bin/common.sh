# Functions shared by the scripts in this directory, in a checkout and in the release archive.
# shellcheck shell=bash

PACKTABLE_HOME=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd -P)
REQUIRED_JAVA_VERSION=25
# Where the libraries are outside a checkout. bin/package appends the version in the archive's copy of this file.
ARCHIVE_LIB_DIRECTORY=lib

exit_with_error() {
  printf 'packtable: %s\n' "$1" >&2
  exit 1
}

# Exports JAVA_HOME as the first installation of Java 25 or newer that has the program bin/$1 (java or javac).
find_java() {
  local program=$1 path_home='' candidate version
  if command -v java >/dev/null; then
    path_home=$(readlink -f "$(command -v java)")
    path_home=${path_home%/bin/java}
  fi
  for candidate in "${JAVA_HOME:-}" "$path_home" /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home ~/.sdkman/candidates/java/* ~/.jdks/*; do
    [[ -x $candidate/bin/$program && -r $candidate/release ]] || continue
    version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$candidate/release")
    if ((${version:-0} >= REQUIRED_JAVA_VERSION)); then
      export JAVA_HOME=$candidate
      return
    fi
  done
  exit_with_error "JDK $REQUIRED_JAVA_VERSION is not in JAVA_HOME, on PATH or in the usual install directories.
Install it ('apt install openjdk-25-jdk-headless', or from https://adoptium.net), or set JAVA_HOME."
}

run_maven() {
  find_java javac
  command -v mvn >/dev/null ||
    exit_with_error "building needs Maven 3.8 or newer. Install it ('apt install maven', or from https://maven.apache.org)."
  (cd "$PACKTABLE_HOME" && mvn --batch-mode --no-transfer-progress "$@")
}

# Hashes content, not modification times, so a copy of a built checkout runs without Maven or a network.
compute_source_checksum() (
  cd "$PACKTABLE_HOME" || exit
  find pom.xml ./*/pom.xml ./*/src/main -type f -exec cksum {} + | LC_ALL=C sort | cksum
)

is_build_current() {
  [[ -f $PACKTABLE_LIB/source-checksum && $(<"$PACKTABLE_LIB/source-checksum") == "$1" ]]
}

# Replaces PACKTABLE_LIB with new files instead of overwriting jars that running nodes have open.
build_libraries() {
  local checksum=$1 staging=$PACKTABLE_LIB.new module jar
  echo 'packtable: building from source' >&2
  rm -rf "$staging" "$PACKTABLE_HOME"/{cli,bench}/target/lib
  run_maven --quiet package -DskipTests --projects cli,bench --also-make >&2 </dev/null ||
    exit_with_error 'the build failed'
  mkdir "$staging"
  for module in cli bench; do
    mv "$PACKTABLE_HOME/$module/target/lib" "$staging/$module"
    cp "$PACKTABLE_HOME/$module/target/packtable-$module-$(get_version).jar" "$staging/$module"
  done
  cp -R "$PACKTABLE_HOME/cli/target/native" "$staging/native"
  echo "$checksum" >"$staging/source-checksum"
  rm -rf "$PACKTABLE_LIB"
  mv "$staging" "$PACKTABLE_LIB"
}

get_version() {
  sed -n 's|^  <version>\(.*\)</version>|\1|p' "$PACKTABLE_HOME/pom.xml"
}

# Sets PACKTABLE_LIB to the directory of jars and native libraries. In a checkout, builds it if the sources changed.
prepare_libraries() {
  if [[ ! -f $PACKTABLE_HOME/pom.xml ]]; then
    PACKTABLE_LIB=$PACKTABLE_HOME/$ARCHIVE_LIB_DIRECTORY
    return
  fi
  PACKTABLE_LIB=$PACKTABLE_HOME/dist/lib
  local checksum
  checksum=$(compute_source_checksum)
  is_build_current "$checksum" && return
  mkdir -p "$PACKTABLE_HOME/dist"
  (
    flock 9
    is_build_current "$checksum" || build_libraries "$checksum"
  ) 9>"$PACKTABLE_HOME/dist/build.lock"
}

# Usage: exec_java MODULE [JVM_OPTION...] MAIN_CLASS [ARGUMENT...], where MODULE is cli or bench.
exec_java() {
  local module=$1
  shift
  find_java java
  prepare_libraries
  # The JVM encodes file names and git's arguments in the locale's charset, which is ASCII under cron.
  export LC_ALL=C.UTF-8
  exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    --add-opens=java.base/java.lang=ALL-UNNAMED --add-opens=java.base/sun.security.provider=ALL-UNNAMED \
    -Djava.library.path="$PACKTABLE_LIB/native" -Dpacktable.home="$PACKTABLE_HOME" \
    -cp "$PACKTABLE_LIB/$module/*" "$@"
}
