<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.postrider</groupId>
    <artifactId>postrider</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>postrider-simulator</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.postrider</groupId>
      <artifactId>postrider-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
      <version>${picocli.version}</version>
    </dependency>
    <!-- Brings in every other module for the architecture tests. -->
    <dependency>
      <groupId>io.postrider</groupId>
      <artifactId>postrider-cli</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- bin/verify runs one of these JVMs on each core. -->
          <argLine>${argLine} -XX:+UseSerialGC -Xms512m -Xmx1g</argLine>
          <systemPropertyVariables>
            <slf4j.provider>io.postrider.simulator.environment.TraceLoggerProvider</slf4j.provider>
            <slf4j.internal.verbosity>WARN</slf4j.internal.verbosity>
          </systemPropertyVariables>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>compile</phase>
            <goals>
              <goal>build-classpath</goal>
            </goals>
            <configuration>
              <outputFile>${project.build.directory}/classpath.txt</outputFile>
              <includeScope>runtime</includeScope>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
