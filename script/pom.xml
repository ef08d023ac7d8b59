<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.postrider</groupId>
    <artifactId>postrider</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>postrider-script</artifactId>

  <properties>
    <javet.version>6.0.5</javet.version>
    <!-- Another platform needs -Djavet.platform in MAVEN_ARGS; see docs/installation.md. -->
    <javet.platform>linux-x86_64</javet.platform>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.postrider</groupId>
      <artifactId>postrider-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.postrider</groupId>
      <artifactId>postrider-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.caoccao.javet</groupId>
      <artifactId>javet</artifactId>
      <version>${javet.version}</version>
    </dependency>
    <!-- The Unicode data that V8 lacks. GraalJS has this copy, so handlers and scripts agree. -->
    <dependency>
      <groupId>org.graalvm.shadowed</groupId>
      <artifactId>icu4j</artifactId>
      <version>${graal.version}</version>
    </dependency>
    <!-- Only its JavaScript parser is used, which needs only Guava; see journal/design/handler-modules.md. -->
    <dependency>
      <groupId>com.google.javascript</groupId>
      <artifactId>closure-compiler-unshaded</artifactId>
      <version>v20261109</version>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
      <version>33.8.0-jre</version>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
      <version>${bouncycastle.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- Worker processes load V8 from this directory. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>generate-resources</phase>
            <goals>
              <goal>unpack</goal>
            </goals>
            <configuration>
              <outputDirectory>${project.build.directory}/native</outputDirectory>
              <artifactItems>
                <artifactItem>
                  <groupId>com.caoccao.javet</groupId>
                  <artifactId>javet-v8-${javet.platform}</artifactId>
                  <version>${javet.version}</version>
                </artifactItem>
              </artifactItems>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- Some tests allocate until they are stopped. -->
          <argLine>${argLine} -Xmx768m</argLine>
          <!-- One JVM per eight cores, and at least one. -->
          <forkCount>0.125C</forkCount>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
