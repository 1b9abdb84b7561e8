# For jobs.py: many short steps, a log that all of them append to, and one step that reads all their outputs.
SAMPLES = range(int(config["samples"]))


rule all:
    input: "calls.vcf", "followed.txt"


rule reads:
    input: config["reference"]
    output: "ref.fa", expand("reads/{sample}.fq", sample=SAMPLES)
    params: reads=100 * len(SAMPLES)
    shell:
        """
        head -n 3300 {input} > ref.fa; samtools faidx ref.fa
        wgsim -S1 -e0.002 -N {params.reads} ref.fa /dev/fd/3 /dev/null 3>&1 >/dev/null 2>&1 |
            awk 'NR % 400 == 1 {{ close(to); to = "reads/" (NR - 1) / 400 ".fq" }} {{ print > to }}'
        """


rule align:
    input: "ref.fa", "reads/{sample}.fq"
    output: temp("sam/{sample}.sam")
    log: "logs/align/{sample}.log"
    shell: "minimap2 -t1 -ax sr {input} > {output} 2> {log}; echo {wildcards.sample} >> progress.log"


rule sort:
    input: "sam/{sample}.sam"
    output: "bam/{sample}.bam", "bam/{sample}.bam.bai"
    shell: "samtools sort -o {output[0]} {input}; samtools index {output[0]}"


rule follow:
    input: "reads/0.fq"
    output: "followed.txt"
    priority: 1
    params: lines=len(SAMPLES)
    shell: "until [ $(cat progress.log | wc -l) -ge {params.lines} ]; do sleep 0.5; done; cp progress.log {output}"


rule call:
    input: expand("bam/{sample}.bam", sample=SAMPLES)
    output: "calls.vcf"
    shell: "samtools merge -u - {input} | bcftools mpileup -Ou -f ref.fa - | bcftools call -mv -o {output}"
