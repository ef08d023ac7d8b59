"""One job for each test class of each Maven module, with the JVM options that the module's pom gives to Surefire."""

import os
import re
import shlex
from pathlib import Path
from xml.etree import ElementTree

from .job import ROOT, Job

# Other builds of the tree cannot rewrite the classes in this directory while tests load them.
BUILD_DIRECTORY = "target/verify"
SUREFIRE_PATH = "{*}build/{*}plugins/{*}plugin[{*}artifactId='maven-surefire-plugin']/{*}configuration"
LAUNCHER_ARGUMENTS = ["org.junit.platform.console.ConsoleLauncher", "execute", "--fail-if-no-tests"]
LAUNCHER_ARGUMENTS += ["--disable-banner", "--disable-ansi-colors", "--details-theme=ascii"]
SIMULATED_MODULE = "simulator"
CLUSTER_CORE_COUNT = 4
REAL_TIME_CORE_COUNT = 2
PARALLEL_STREAM_CORE_COUNT = 4
TEST_ANNOTATION_PATTERN = re.compile(r"^ +@(\w*Test|TestFactory|Property)\b", re.MULTILINE)
PARALLEL_STREAM_PATTERN = re.compile(r"\.parallel(Stream)?\(\)")


def read_pom(module):
    return ElementTree.parse(ROOT / module / "pom.xml").getroot()


def list_modules():
    return [element.text for element in read_pom(".").iterfind("{*}modules/{*}module")]


def read_settings(poms, path):
    """Returns the text of each child of `path` by its tag. A later pom overrides an earlier one."""
    return {child.tag.split("}")[-1]: child.text or "" for pom in poms for child in pom.iterfind(path + "/*")}


def read_surefire_settings(module):
    """Returns the JVM options and the environment variables of the tests of `module`."""
    poms = [read_pom("."), read_pom(module)]
    properties = read_settings(poms, "{*}properties")
    settings = read_settings(poms, SUREFIRE_PATH)
    argument_line = re.sub(r"\$\{(.+?)}", lambda match: properties[match[1]], settings.get("argLine", "${argLine}"))
    system_properties = read_settings(poms, SUREFIRE_PATH + "/{*}systemPropertyVariables")
    options = ["-ea", *shlex.split(argument_line), *(f"-D{name}={text}" for name, text in system_properties.items())]
    environment = read_settings(poms, SUREFIRE_PATH + "/{*}environmentVariables")
    environment |= dict.fromkeys(re.findall(r"\w+", settings.get("excludedEnvironmentVariables", "")))
    return options, environment


def includes_server(module):
    artifacts = [element.text for element in read_pom(module).iterfind("{*}dependencies/{*}dependency/{*}artifactId")]
    modules = [artifact.removeprefix("postrider-") for artifact in artifacts if artifact.startswith("postrider-")]
    return module == "server" or any(map(includes_server, modules))


def is_test_class(source_file):
    """A class with tests runs even if its name does not follow the convention."""
    source = source_file.read_text()
    is_abstract = f"abstract class {source_file.stem} " in source
    return not is_abstract and (source_file.stem.endswith("Test") or TEST_ANNOTATION_PATTERN.search(source))


def choose_core_count(module, source_file):
    if module == SIMULATED_MODULE:
        return PARALLEL_STREAM_CORE_COUNT if PARALLEL_STREAM_PATTERN.search(source_file.read_text()) else 1
    return CLUSTER_CORE_COUNT if includes_server(module) else REAL_TIME_CORE_COUNT


def list_test_jobs(module, compile_job):
    options, environment = read_surefire_settings(module)
    source_directory = ROOT / module / "src/test/java"
    output_directory = ROOT / module / BUILD_DIRECTORY
    # The file of dependencies exists only after `compile_job`, so the shell reads it.
    script = 'exec "$1" -cp "$0/test-classes:$0/classes:$(<"$0/test-classpath.txt")" "${@:2}"'
    command = ["bash", "-c", script, output_directory, Path(os.environ["JAVA_HOME"], "bin/java"), *options]
    for source_file in filter(is_test_class, sorted(source_directory.rglob("*.java"))):
        class_name = ".".join(source_file.relative_to(source_directory).with_suffix("").parts)
        yield Job(
            f"{module}/{class_name.removeprefix('io.postrider.').removeprefix(module + '.')}",
            [*command, *LAUNCHER_ARGUMENTS, f"--select-class={class_name}"],
            choose_core_count(module, source_file),
            [compile_job],
            ROOT / module,
            environment,
            is_real_time=module != SIMULATED_MODULE,
            is_isolated=module != SIMULATED_MODULE,
        )
