<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.postrider</groupId>
    <artifactId>postrider</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>postrider-cli</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.postrider</groupId>
      <artifactId>postrider-bench</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.graalvm.polyglot</groupId>
      <artifactId>polyglot</artifactId>
      <version>${graal.version}</version>
    </dependency>
    <dependency>
      <groupId>org.graalvm.polyglot</groupId>
      <artifactId>js-community</artifactId>
      <version>${graal.version}</version>
      <type>pom</type>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>org.jline</groupId>
      <artifactId>jline</artifactId>
      <version>4.6.0</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <version>${slf4j.version}</version>
    </dependency>
  </dependencies>

  <build>
    <!-- Without a version, so that bin/postrider cannot pick up a jar that another version left in target/. -->
    <finalName>postrider-cli</finalName>
    <resources>
      <resource>
        <directory>src/main/resources</directory>
      </resource>
      <!-- help() prints the declarations, and the demo runs the campaign. -->
      <resource>
        <directory>..</directory>
        <targetPath>io/postrider/cli</targetPath>
        <includes>
          <include>postrider.d.ts</include>
          <include>examples/campaign.js</include>
        </includes>
      </resource>
    </resources>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- Tests must not connect to the developer's own cluster. -->
          <excludedEnvironmentVariables>POSTRIDER_CLUSTER</excludedEnvironmentVariables>
        </configuration>
      </plugin>
      <!-- bin/postrider turns these jars into lib/. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.8.1</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
              <includeScope>runtime</includeScope>
              <excludeTypes>pom</excludeTypes>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
